# An idle linked device kept a lifted block in place

**Found by** a tester of the fixes (a model). It was a regression of 77534f0.

**Symptom.** A restored block that was lifted is not withdrawn while a third, linked device stays offline.

**Cause.** The restoring device had sent nothing since the link, so it had no prekey of that device, and took it for an HTTP client.

**Fix.** A device also remembers the devices whose link it has approved or read.

**Cost.** 32 bytes for each link. A device that it [knows only from the list](silent-device-keeps-lifted-block.md) is still awaited.

**Test.** `library-idle-device-keeps-lifted-block`.
