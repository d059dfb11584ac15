# A recovery could leave an inherited identity key listed

**Found by** a reader of the project's records (a model).

**Symptom.** One recovery undid a revocation, and a device that had seen it recovered the account again. The approver of the revoked device then kept its first identity key for good.

**Cause.** The second recovery deleted the reinstated device from the list. Devices replace their keys only for a listed revocation.

**Fix.** It lists that device as revoked. This has no cost.

**Test.** `client::recovered_devices::recovery_that_removes_a_reinstated_device_replaces_the_inherited_identity_key`.
