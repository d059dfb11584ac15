# A newly linked device lacks a sent message without a report

**Found by.** The clients tester (a model).

**Symptom.** The laptop is offline while the phone approves it and sends. The phone is then lost. The laptop has neither the copy nor
`sent_messages_missing`.

**Cause.** The laptop had no prekey, so it cannot read the copy and requests it. Nothing tracks that request.

**Fix.** Still open. A report at once would be false for each copy that is repeated for a third device. Left to try: name the request in its
answer, and report the open ones when their device is removed.

**Cost.** None.

**Test.** `clients-new-device-lacks-copy-without-report` is expected to fail.
