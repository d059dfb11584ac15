# Accounts take turns in deliveries

Problem: a broadcast to 100,000 accounts raised the p99 of other accounts' inbound messages from 15 ms to 3.3 s, and a hot recipient to 2.4 s.
They shared four things in order of arrival: the input queue, the lookups, a peer's 8,192 live flows, and the link's credit.

| Option | Result |
|---|---|
| Round robin in the input queue alone | Does not separate lookups, each of which names another account. The hot account's deliveries would still hold all credit. |
| The recipient's home refuses a hot account's excess | Each refusal costs both relays a transmission |
| A third traffic class | A new link version, and a third share of each window |
| **Round robin, and flows beyond an account's share count as backlog** | Chosen. Backlog already has its own credit, budget and input queue, also at ae6e30d. |

Such flows are still loaded at once, and take at most three quarters of the live window. If they waited for a scan, a group's message would
wait behind a restart's whole backlog. A first version gave them half, and a test with 20,000 flows of one sender showed that as too little.
A flow that does not fit now also ends the backoff of its peer's scans, which was meant for refusals and reached 10 s.

The queues sort inputs by account only when they exceed a batch. That removes two allocations and two hash lookups for each request.

`limits/broadcast.toml`, one run at a load average of 100: bystanders' p99 was 124 ms with uncached routes and 69 ms with cached ones, against
3.3 s and 274 ms. The driver's own lag had a p99 of 313 ms. One run of `limits/hot_recipient.toml` at a load average of 200 had a lag of 1.7 s, and shows nothing.
A second, with 28% CPU steal, failed too: 1.4 and 1.5 s at 20,000 and 30,000 messages/s, and 175 ms in the control interval.

## Deliveries behind a refusal

In a burst at full size, 648,000 deliveries to one relay were out of order. A refused flow started each further attempt with eight messages,
of which the recipient's home refused the first and found seven out of order. It now sends one, as does each flow that a scan loads within
20 s of a refusal from that peer. That run has not been repeated, so this cause is inferred.

The messages that are in flight behind the first refusal are still sent again. The recipient's home could keep them, but it refuses
exactly when it lacks memory or disk space.

## Senders' shares of a timeline

In these conditions, a delivery needs a sender that has fewer than 1,024 messages in the timeline, with fewer bytes than its share.
So heavy senders wait first, and their messages stay in their outboxes.

| The timeline | A sender's share |
|---|---|
| Has reached its quota with unread entries | 1/16 of what is left of a reserve beyond the quota. The reserve is a quarter of the quota, more below 4 MiB, and at most half of the outbox quota. Its second half is for senders that the account has written to within the delivery window. |
| Is over half of the free space less 64 MiB, under 256 MiB are free, and the sender has another home | 1/64 of the free space, less the message. Free space is what the disk and the mirrors can store before they count as full. A sender beyond it ends the retention of the entries that all devices have acknowledged, and continues while its unread messages are within it. |
