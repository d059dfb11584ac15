# A relay saves with a mirror on its own machine (not fixed)

**Found by** the author of the list of promises (a model), [by reading](../operations/documents-contradict.md).

**Symptom.** One disk can hold both copies of a saved message. `doctor` warns.

**Cause.** A relay that finds no mirror on another machine takes one on its own.

**Why it is open.** No second machine is available then, so the only alternative is to save nothing. That would stop every federation on one machine, including `vireo dev`. It was not built.

**Test.** `saved_message_is_on_two_machines` is expected to fail.

Status: not reached
