# A restore ignored a mirror that the repair had skipped

**Found by** a tester (a model) of [an earlier fix](unlisted-segments-after-directory-restore.md).

**Symptom.** A relay that was restored together with the directory lost the messages that only that mirror held.

**Cause.** The search for unlisted segments asked no relay, assuming that relays return the snapshot in the repair. A skipped one does not.

**Fix.** An empty or old store waits for that mirror.

**Cost.** That start can wait for a mirror that it does not need, until `declare-lost`.

**Test.** `directory-skipped-mirror-loses-unlisted-segments`.
