# After a closure, an unreadable message was neither resent nor reported

**Found by** the clients tester (a model), on an imported device that closed the account and then read its timeline.

**Cause.** Requests and reports are messages, and the home refuses every submit of a closed account.

**Fix.** `close_account` first reads the timeline. It waits for resends while they arrive, and then reports the remaining repairs to both accounts.

| Rejected | Why |
|---|---|
| A closed account may send notices | The home cannot tell a notice from a message |
| The sender reports every message without a receipt once it sees the closure | Receipts are late, so most reports would be false |

**Cost.** A closure downloads the unread entries, and takes 3 s longer if a repair is pending.

**Remains.** A message that is unreadable only on another device, or that arrives between the last read and the closure, keeps its `unreadable` entry, and its sender gets none.

**Test.** `client::closure::closure_reports_an_unreadable_message_to_both_accounts`; `clients-closed-account-never-repairs`.
