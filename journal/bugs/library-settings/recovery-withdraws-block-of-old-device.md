# A recovery withdrew a block that a device of an earlier release had renewed

**Found by** a tester of the fixes (a model). It was a regression of b56f065.

**Symptom.** The phone blocks a contact, the laptop lifts the block, and the phone restores it in a recovery. A tablet of 1b487a5 then blocks the contact. The phone later withdraws the block, and the contact's message is delivered.

**Cause.** The phone learns of a renewal only from `Notice::Blocks`, which neither an earlier release nor an HTTP client sends. The home's settings are the same with and without the renewal.

| Option | Why not |
|---|---|
| Withdraw only after every active device has sent its observations | One unused device would keep every lifted block |
| Withdraw nothing if a device runs an earlier release | A device list names no releases |
| The home records when each block was last set | A tablet that renewed it before the recovery finds it in place, and sends no request |
| **Wait for each device that may have used the new home** | Chosen |

**Fix.** `block_reports.rs`. Each device reports once in an incarnation, even without observations, as soon as it sees any block. A withdrawal waits for the report of each active device, unless that one
is known to run the library and has no prekeys at the new home. Such a device has not connected, and repeats its own blocks when it does.

**Cost.** A lifted block [stays](silent-device-keeps-lifted-block.md) beside a device that never reports. The check claims one prekey of each such device.

**Limits.** From reading: a silent device's renewal is still withdrawn if that device is revoked before the check, or has not republished its prekeys by then.

**Tests.** `block_that_a_device_has_renewed_without_an_observation_stays`, `lifted_block_is_withdrawn_once_the_last_connected_device_has_reported`; `library-recovery-withdraws-block-of-old-device`.
