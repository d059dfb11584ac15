# A restored profile carried a lifted block into another recovery

**Found by** a tester of the fixes (a model).

**Symptom.** A device lifts a block and recovers the account. It is restored to before the lifting, and its first command is another recovery. The contact stays blocked.

**Cause.** The claim included the backup's own blocks, and nothing told the profile of the lifting.

**Fix.** The profile finds [its device's observations](newer-profile-loses-block.md) in the archive. A claim adds no block to those of an answering home, and the device repeats its own afterwards under the usual check.
The script still failed with the observations alone, and also when the claim marked the added blocks as its copies.

**Cost.** The lifted block can apply until the device has read the archive. A valid one that the old home lacked applies only from the first login.

**Test.** `library-restored-profile-recovers-lifted-block`.
