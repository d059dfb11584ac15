# After a closure, an unreadable message was neither resent nor reported

**Found by** the clients tester (a model), on an imported device that closed the account and then read its timeline.

**Cause.** Requests and reports are messages, and the home refuses every submit of a closed account.

**Fix.** `close_account` first reads the timeline. It waits for resends while they arrive, and then reports the remaining repairs to both accounts.

| Rejected | Why |
|---|---|
| The sender reports every message without a receipt once it sees the closure | Receipts are late, so most reports would be false |

**Cost.** A closure downloads the unread entries, and takes 3 s longer if a repair is pending.

**A second fix.** That left a message that is unreadable only on another device, or that arrives between the last read and the closure. The first attempt had assumed that a home cannot
tell a notice from a message. It can, as it does for sent copies: a notice starts with the byte 2 and the sender's id. A home now saves the notices of a closed account, and delivers those to itself.
A device that knows of the closure ends its repairs with `undeliverable`. A home of 1b487a5 still refuses them. An API client's message with that prefix is saved too.

**Test.** `client::closure::closure_reports_an_unreadable_message_to_both_accounts`; `other_device_reports_its_unreadable_message_after_the_closure`;
`library-closed-account-never-repairs` and `library-closed-account-keeps-unreadable-message`.
