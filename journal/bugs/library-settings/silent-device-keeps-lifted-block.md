# A device that sends no observations keeps a lifted block in place

**Found by** the developer (a model), as the cost of [a fix](recovery-withdraws-block-of-old-device.md).

**Symptom.** A recovery restores a lifted block, as in 1b487a5. It is not withdrawn if the account has an HTTP client, or a device of an earlier release that has connected since.
An offline device that the restoring one has neither seen linked nor exchanged an envelope with looks like an HTTP client.

**Why no fix is possible.** Take a second run in which that device renewed the block just before the home was lost. It finds the block in place at the new home and sends nothing,
so the home and all other devices are in the same state in both runs. b56f065 withdrew the block in both, which admitted a blocked sender. Keeping it is the safer error: a user can lift it again.

**Test.** `lifted_block_is_withdrawn_although_a_device_sends_no_observations` is expected to fail.

Status: tried and not fixed
