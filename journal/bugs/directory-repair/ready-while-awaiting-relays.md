# A directory that waits for relays answers `/readyz` with 200 (open)

**Found by** the operator tester (a model).

**Symptom.** After a restart of all nodes with half of the relays down, the leader decides nothing but is ready. `directory status` and `vireo_directory_awaiting_relays` are correct.

**Cause.** Readiness ignores the check of the history.

**Failed attempt.** With a 503 during that check, the script passed. But a federation that was started in the usual order, relays after the directory is ready, never started: each side waited for the other.

**Test.** `directory-ready-while-awaiting-relays`, expected to fail.

Status: tried and not fixed
