# `federation.toml.current` kept a removed directory node

**Found by** the operator tester (a model).

**Symptom.** After a later restore of the directory, an erased relay waited for that node although its `federation.toml` was corrected. The repair waited for the relay.

**Cause.** The file was written only for a new address.

**Fix.** It is also written for a removal. A relay removes addresses only with a lease and after its report to any repair, because a restored directory lists only the nodes that have joined.

**Cost.** None is known. An address in `federation.toml` itself still [causes that wait](../directory-repair/past-skip-blocks-new-relay.md).

**Tests.** `directory-current-file-keeps-removed-node` and `recorded_addresses_extend_only_the_file_of_their_federation`.
