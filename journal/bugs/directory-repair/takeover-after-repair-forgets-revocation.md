# A skipped home's takeover did not report its device lists

**Found by** a tester (a model) of the [report of device lists](directory-restore-undoes-revocation.md).

**Symptom.** A device was revoked after the backup. Its home was skipped and taken over, and a later recovery made the device active.

**Cause.** An exporter reported only routes.

**Fix.** It also reports the device lists of the restored store.

**Cost.** After any repair, each export reads those lists once.

**Test.** `directory-takeover-after-repair-forgets-revocation`.
