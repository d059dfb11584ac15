# O9: a message to the all-zero id made `admin flows` report that the relay was not running

**Found by** the guards tester (a model).

**Symptom.** While such a message was queued, the command failed with `not_running`.

**Cause.** Only the text form of an id refuses small-order points, so a WebSocket could save one that the command's parser then refused.
The admin client took every decoding error for an unreachable relay.

**Fix.** Submits refuse such ids on both transports, and a decoding error has its own message. The check is in the API and not in
`Envelope::validate`, which would also refuse the move of an account that already has such a message. Refusing blocks of such ids
broke an existing test and was dropped: they appear only in the account's own settings.

**Test.** `device_guards::small_order_recipient_is_refused`.
