# An invalid directory address looked like an outage

**Found by.** The operator tester (a model).

**Symptom.** With the ports missing from `directory_addresses`, a relay retried for ever, and named neither the file nor the key.

**Cause.** Only an empty list was refused.

**Fix.** Each entry is validated like every other address.

**Cost.** A file with an invalid entry beside valid ones is now refused too.

**Test.** The script `operator-federation-file-accepts-invalid-addresses`.
