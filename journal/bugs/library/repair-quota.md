# Fourteen notices turned off a device's repairs for a week

**Found by** the tester of guards (a model): two accounts made a device send 100,000 requests, after which a friend's unreadable message was never requested.

**Cause.** Each offered id started a repair, and all accounts shared one weekly total.

**Fix.**

- Offered messages wait in a table. A device requests 256 at first, and four more for each answer. A repair that ends without an answer discards
  the rest, which the sender's open offers report.
- The accounts that this one has written to have their own total. Each total has a reserve for accounts that have used under 128 envelopes.
- Reviewing the other notices showed that a claimed recovery, which costs its account one message, repeated offers and reports outside the quota. It now waits for the quota.
- The migration resets the old total, and moves a stranger's repairs beyond 256 to the table.

| Rejected | Why |
|---|---|
| Only the limit of 1,024 ids | It passes the script, and 100 notices do the same harm |
| Ignoring offers of unknown accounts | A recovery can lose the first message of a new contact |
| A dynamic threshold, in which an account gets as much as stays free | 17 accounts exhaust it; the reserve takes about 400 |

**Cost.** 40,000 lost messages take five round trips between the devices instead of one. A sender that never got a reply has 50,000 requests a week instead of 100,000.

**Many accounts.** About 400 could still exhaust a total with large notices. A final reserve now gives each further account four requests or short resends a week, and no
large notice can use it. That raises the bound on a device's unresolved envelopes from 300,000 to 460,000. `many_strangers_cannot_stop_the_repair_for_a_new_contact` passes with it.

**Remains.** 20,000 accounts exhaust that reserve too, and a repair then waits for the next week. Accounts are free, and a new contact's unreadable message looks like
theirs, so any finite total can be used up. Without a total, the same accounts would [fill the outbox](answers-fill-outbox.md), which stops all sending.
`any_number_of_strangers_cannot_stop_the_repair_for_a_new_contact` is expected to fail.

**Test.** The module `repair::tests::hostile_notices`, and `format_5_tests` for the migration; `library-stranger-exhausts-repair-quota`.

Status: tried and not fixed
