# A device that only sends gave an imported device no copies

**Found by** the library tester (a model): five messages that were sent seconds after an import were not in the new device's conversation, and no entry said so.

**Cause.** Copies go to the devices of the stored list. A device that does not read its timeline refreshes that list only once a minute.

**Fix.** When its list gains a device, a sender tells it the key of its last uncopied message. The new device shows `SentMessagesMissing` if it was
added before that key's time.

| Rejected | Why |
|---|---|
| Copying what was sent since the list was last current | The new device would get messages from before its import |
| Fetching the list after each batch | A further request for each message of every account |

**Cost.** One notice from each other device that has ever sent a message. The copies stay missing. Both times are estimates of the home's clock, so
a message within a round trip of the import's start may count as earlier or later.

**Test.** `client::conversation::imported_device_has_a_gap_only_for_messages_that_were_sent_after_its_import`; `library-sent-copies-skip-imported-device`.
