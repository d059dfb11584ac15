# Forged failure entries and invalid device lists

**Found by** the tester of the clients' leads (a model). A stranger's notice became a `repair_failed` entry with the key of a delivered message. And 100
strangers, each with a signed list of 3,900 devices, delayed a bot's answer to a friend by over 40 s.

**Cause.** A report with an unknown id was shown under any key that it named. A list in a payload was checked only for its signature.

**Fix.** A report is ignored if the profile has its key for another recipient or id. A list that no home would accept is neither stored nor,
if an earlier release stored it, used. Its message is still shown, because the signature proves its sender.

**Remains.** An account can still cause an entry for a key that the profile does not have, with itself as the recipient. A new or restored device
must show such a report, because it is the only one that the sender gets, and has nothing to check it against. A proof would need the original
envelope's signature in the notice, which offers do not carry. `stranger_cannot_report_a_key_that_was_never_sent` is expected to fail.

**Test.** `hostile_notices::only_its_recipient_can_report_the_key_of_a_stored_message` and `invalid_device_list_is_neither_used_nor_kept`;
`leads-client-stranger-forges-repair-failed` and `leads-client-invalid-device-list-stalls-bot`.
