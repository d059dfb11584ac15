# An account's only device lacked its sent messages after a restore, without an entry

**Found by** an earlier tester of the clients (a model).

**Cause.** A restored device recognizes the gap by its own copies for other devices. An only device sends none.

| Option | Result |
|---|---|
| Report a gap when the profile lacks entries that its device has acknowledged | Built and withdrawn. It misses a device that has only sent, and reports a gap where nothing was sent. |
| Send copies although there is no other device | Not built. It doubles the messages of most accounts, and fills the timeline of a device that never reads. |
| Ask the home for the last key of each flow | Not built. The backup need not know the recipients, and the records end with the delivery window. |
| The home keeps each device's last key | Not built. It adds a write to each submit, and changes the rows that a move transfers. |
| The home returns the account's highest key | Chosen. The account's header already has it for good, and with one device it is that device's last key. |

**Fix.** Each process of an only device sends the new request `GetHighestKey`, and seals nothing until it has compared the answer with the profile's last key.
A device that has gained a second one since the backup finds its own `CopiesOmitted` notice instead, which a link now sends too.

**Cost.** One request for each process, concurrent with its first key query. The entry also appears if the forgotten envelopes were only notices, or if a removed device has saved
the highest key. Two tests and the set-up of `library-second-restore-loses-message` now get that entry; in each, the profile does lack sent messages.

**Remains.** A home of 1b487a5 refuses the request, and the gap is then not reported.

**Test.** `client::restored_sender::only_device_reports_its_forgotten_messages_once` and `former_only_device_reports_what_it_had_sent_before_a_link`; `library-only-device-lacks-sent-messages`.
