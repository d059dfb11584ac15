# The repair simulator's liveness check had become weaker

**Found by** a reader of that change (a model).

**Symptom.** After seed 1029 had failed, `check_liveness` began to send relay 0's report and to run the others' returns in every walk.

**Cause.** The earlier check was wrong for a relay that a repair has skipped. It started that relay without the report that a real one sends, and then required a fence to end
which waits for that report. Ending the fence without it gives two homes, as the condition `HoldFences` shows. But the correction also applied to walks without a skip.

**Fix.** The added steps run only if the directory still requests relay 0's report. Every other walk has the earlier check again.

**Test.** The condition `ReportLate` is the earlier check. It fails in `skip_unfinished_import`, where relay 0 may or may not have the account.
