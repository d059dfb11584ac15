# The offer of a copy caused a false report, or kept a message from a device

**Found by** the second clients tester (a model), in random scenarios with recoveries.

| Symptom | Cause | Fix |
|---|---|---|
| A device that only sends reported a resent and read message as `unconfirmed` | Only the inbox closed an offer on a request to another device, but the scan counted as having seen every answer | The scan closes it too |
| The recipient's second device never got a lost message | Nobody may request a copy. The first device's confirmation then kept the sending device from offering the message | It offers the message to an addressee that reports lacking it |

**Cost.** One further offer for such a report.

**Test.** `repair::tests::confirmed_message_is_offered_only_to_an_addressee_that_lacks_it`; `library-sending-device-reports-read-message` and `library-offer-of-copy-excludes-second-device`.
