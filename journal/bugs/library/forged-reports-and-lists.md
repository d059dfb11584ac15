# Forged failure entries and invalid device lists

**Found by** the tester of the clients' leads (a model). A stranger's notice became a `repair_failed` entry with the key of a delivered message. And 100
strangers, each with a signed list of 3,900 devices, delayed a bot's answer to a friend by over 40 s.

**Cause.** A report with an unknown id was shown under any key that it named. A list in a payload was checked only for its signature.

**Fix.** A report is ignored if the profile has its key for another recipient or id. A list that no home would accept is neither stored nor,
if an earlier release stored it, used. Its message is still shown, because the signature proves its sender.

**Keys that the profile does not have.** An account's first and only device knows every recipient, so it now ignores the reports of all other accounts. That ends for good once the home's highest key
shows a restore, or the home cannot tell. The inbox repeats that check before a report, at the cost of a round trip. A profile of an earlier release may have been restored unnoticed.
`stranger_cannot_report_a_key_that_was_never_sent` passes, and `restored_only_device_reports_a_request_of_a_recipient_that_it_has_forgotten` fails without the check.

**Remains.** Any other device must show such a report, because it can be the only one that the sender gets. A true report and a forged one have the same bytes. The home forgets a key before
a repair gives up, and a proof in the notice would drop the true reports of released clients. A recipient can also name an unsent key, like that of a deleted message.
`stranger_cannot_report_an_unsent_key_to_a_second_device` is expected to fail.

**Test.** `hostile_notices::only_its_recipient_can_report_the_key_of_a_stored_message` and `invalid_device_list_is_neither_used_nor_kept`;
`library-stranger-forges-repair-failed` and `library-invalid-device-list-stalls-bot`.

Status: tried and not fixed
