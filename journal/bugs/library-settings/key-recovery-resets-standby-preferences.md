# A recovery from an exported key reset the standby preferences

**Found by** the clients tester (a model).

**Symptom.** After `recover --key-file` from a lost home, an account that was restricted to one relay allows any, although the export is newer than the restriction.

**Cause.** The export held no policy, so the new device signed the default.

**Fix.** The export carries the profile's policy. Earlier exports still open.

**Cost.** Up to about 1 KiB in the export, which earlier builds cannot open.

**Test.** `library-key-recovery-resets-standby-preferences`.
