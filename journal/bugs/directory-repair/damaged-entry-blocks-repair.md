# One damaged account entry stalled a directory repair

**Found by** a tester (a model) of the [report of device lists](directory-restore-undoes-revocation.md).

**Symptom.** An unmirrored relay with one flipped bit never finished its report. That was a regression.

**Cause.** The report of device lists failed on an unreadable entry, which the report of routes omits.

**Fix.** It omits those too, and so does the report of a revoked relay.

**Cost.** None is known.

**Test.** `directory-damaged-entry-blocks-repair`.
