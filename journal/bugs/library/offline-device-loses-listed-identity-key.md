# An offline device lost the secret of its listed identity key

**Found by** a tester (a model) of [the replacement of identity keys](inherited-keys.md).

**Symptom.** After another device had revoked 16 more devices, new messages were `unreadable`.

**Cause.** The secret is derived from a revoked device's id, and the device list keeps only 16 of those.

**Fix.** The search for the listed key, for reading and for sending, also tries the revocations that the profile has stored. That alone still failed, so reading tries the keys of the last 64 of them too.

**Cost.** A device that still lists its first key derives one public key for each stored revocation in each transaction.

**Test.** `library-offline-device-loses-listed-identity-key`.
