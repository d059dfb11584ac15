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

**Remains.** About 400 accounts can exhaust the total of the accounts that this one has never written to. For a bot that answers everyone, 800 can exhaust the other.
`many_strangers_cannot_stop_the_repair_for_a_new_contact` is expected to fail.

**Test.** The module `repair::tests::hostile_notices`, and `format_5_tests` for the migration; `guards-stranger-exhausts-repair-quota`.
