# A device that sends during an accepted, wrong clock step is blocked afterwards (open)

**Found by** a developer (a model) of the [fix for shared clock steps](shared-clock-step.md).

**Symptom.** After the clocks' correction, its messages get `key_in_future` for the size of the step.

**Cause.** Its keys must rise.

**Rejected by reasoning.** If its home accepted those keys, every recipient's home would defer them, without an error. If those accepted them too, any device could keep deduplication state for ever.

**Test.** `device_sends_after_the_correction_of_an_accepted_clock_step`, expected to fail.

Status: not reached
