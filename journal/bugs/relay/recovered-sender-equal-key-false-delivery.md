# Other content under a delivered key was reported as delivered

**Found by** a tester (a model) of [an earlier fix](recovered-sender-false-delivery.md).

**Symptom.** A recovered sender submitted new content with its last key. The status was `delivered`, and the message never appeared.

**Cause.** The home took the key that equals the probed watermark as delivered. The probe proves a key, not its content.

**Fix.** That key is treated like the lower ones.

**Cost.** A true repetition of that key is not confirmed as delivered either.

**Test.** `relay-recovered-sender-equal-key-false-delivery`.
