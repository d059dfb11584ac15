# An account's only device lacks its sent messages after a restore, without an entry

**Found by** an earlier tester of the clients (a model). It is not fixed: `library-only-device-lacks-sent-messages` shows it.

**Cause.** A restored device recognizes the gap by its own copies for other devices. An only device sends none.

| Option | Result |
|---|---|
| Report a gap when the profile lacks entries that its device has acknowledged | Built and withdrawn. It misses a device that has only sent, and reports a gap where nothing was sent. Two tests of what a restored profile shows failed. |
| Send copies although there is no other device | Not built. It doubles the messages of most accounts, and fills the timeline of a device that never reads. |
| Ask the home for the last key of each flow | Not built. The backup need not know the recipients, and the records end with the delivery window. |
| The home keeps each device's last key and returns it at the login | Not built. It would be exact, but changes the rows that a move transfers and the client API. |
