# A recovery withdraws a block that a device of an earlier release has renewed

**Found by** a tester of the fixes (a model). It is a regression of b56f065, and is open.

**Symptom.** The phone blocks a contact, the laptop lifts the block, and the phone restores it in a recovery. A tablet of 1b487a5 then blocks the contact. The phone later withdraws the block, and the contact's message is delivered.

**Cause.** The phone learns of a renewal only from `Notice::Blocks`, which neither an earlier release nor an HTTP client sends. The home's settings are the same with and without the renewal.

None of these options was built:

| Option | Why not |
|---|---|
| Withdraw only after every active device has sent its observations | One unused device would keep every lifted block, which `recovering_device_withdraws_only_the_block_that_another_has_lifted` forbids |
| Withdraw nothing if a device runs an earlier release | A device list names no releases |
| The home records when each block was last set, and lifts it conditionally | This would fix it, but changes the store and the device protocol |

**Test.** `library-recovery-withdraws-block-of-old-device`, which is expected to fail.
