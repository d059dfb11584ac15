# A skipped source could not restore an account that was newer than the backup

**Found by** the tester (a model) of the fix for a [skipped source](skipped-source-loses-move.md).

**Symptom.** In that scenario, an account that had registered after the backup stayed `arriving` for ever. Messages to it and its recovery failed with `account_not_found`.

**Cause.** The directory accepted the source's late route only if the register named that source, and there was no register.

**Fix.** It also accepts the route if there is none, because it then displaces nothing.

**Cost.** None.

**Test.** `skipped_source_restores_an_unregistered_account_after_the_report_of_its_destination` in `vireo-directory-core`.
