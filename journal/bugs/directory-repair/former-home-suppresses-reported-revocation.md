# A former home's older device list displaced the current one in a repair

**Found by** a tester (a model) of the [report of device lists](directory-restore-undoes-revocation.md).

**Symptom.** Both homes reported within a second, and a later recovery made a revoked device active.

**Cause.** The directory stores one list of an account in a second, and the relay ignored that refusal.

**Fix.** It makes up to four attempts, a second apart.

**Cost.** Such a report takes up to 4 s longer.

**Test.** `directory-former-home-suppresses-reported-revocation`.
