# A repair that skipped a move's source lost the account

**Found by** a developer (a model), in the simulator, while fixing the [deletion of void imports](../moves/void-import-is-deleted-early.md). It was not run on real relays.

**Symptom.** The source had learned of the commit and deleted its copy, the destination had not, and the repair skipped the source. Afterwards no relay had the account.

**Cause.** The destination deleted its import. Keeping it was not enough, as the new scenario showed: the directory refused the source's late route, because its destination had already reported.

**Fix.** The late report of the relay that the register names restores every higher route. That relay has stopped serving the account, so the route displaces nothing. The destination then activates its import.

**Limit.** The route of a source that is decommissioned or taken over before its report is not restored. The user must recover, and the import becomes an archive.

**Cost.** None.

**Test.** The scenario `skip_source` of `vireo-sim directory-repairs`.
