# A second recovery by the lifting device kept a lifted block

**Found by** the developer (a model), while fixing [a related bug](second-recovery-keeps-lifted-block.md).

**Symptom.** The phone restores a block that the laptop has lifted. The laptop recovers the account again before the phone connects, and the block is never withdrawn.

**Cause.** The laptop fetched the restored block and recorded it as later than its own lifting. The phone forgot at the second recovery that the block was its copy.

**Fix.** A fetch does not outrank a lifting from an earlier incarnation. The laptop cannot tell a copy from a silent renewal, so it carries that block over and never withdraws it.
The phone remembers its copies for as long as the following homes have them, and withdraws this one.

**Cost.** None.

**Test.** `library-recovery-by-lifting-device-keeps-block`.
