# A newly linked device lacked a sent message without a report

**Found by.** The clients tester (a model).

**Symptom.** The laptop is offline while the phone approves it and sends. The phone is then lost. The laptop has neither the copy nor
`sent_messages_missing`.

**Cause.** The laptop had no prekey, so the envelope has no key for it. It could not tell that envelope from a repetition for a third device,
so it only requested the copy.

**Fix.** An extension names the addressees without a prekey. Such a device reports the gap at once and requests the copy, as it does for one that it cannot decrypt.

Tracking the open requests, and reporting them when their device is removed, was rejected: nobody need ever revoke a lost phone.

**Cost.** The entry stays when the copy arrives later. Both devices need this release.

**Test.** `client::conversation::device_without_a_prekey_reports_the_copy_that_only_a_lost_device_can_repeat`; `library-new-device-lacks-copy-without-report`.
