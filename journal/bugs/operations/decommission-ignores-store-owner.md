# `decommission` with another relay's key ended that relay

**Found by** the operator tester (a model).

**Symptom.** `relay run` refused a `key_file` that did not belong to the data directory. `relay decommission` accepted it, and the key's own, stopped relay could never start again.

**Cause.** Only a start compared the key with the store.

**Fix.** `decommission` and `reset` compare them first, whatever their options. A store that cannot be read names no owner, and must not prevent a reset.

`doctor` still checks only the mode of the key file. Reading the store needs its lock, which would make a concurrent start fail. Its failed `process` check points to the log line that names both relays.

**Cost.** The commands read the store twice.

**Test.** `drain::decommission_and_reset_refuse_the_key_of_another_relay`.
