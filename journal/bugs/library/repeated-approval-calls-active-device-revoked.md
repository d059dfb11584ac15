# A repeated approval called an active device revoked

**Found by** a tester (a model) of [the replacement of identity keys](inherited-keys.md).

**Symptom.** After a linked device had revoked another, repeating its approval failed with `has been revoked`.

**Cause.** The approval compared the whole listed device, including its replaced key.

**Fix.** It checks only the `revoked` flag.

**Cost.** None is known.

**Test.** `library-repeated-approval-calls-active-device-revoked`.
