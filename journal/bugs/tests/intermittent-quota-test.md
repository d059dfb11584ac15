# A test of a damaged mirror copy failed now and then

**Found by.** Continuous integration.

**Symptom.** `store_above_half_of_the_only_quota_is_copied_again_after_damage_or_an_erasure` timed out, and no node had logged damage.

**Cause.** Near its quota, the relay replaces its whole copy about every 6 s, in 2 s. If that fell between the test's truncation and the
next check, no damaged file remained. The product was right. About 100 runs on a busy machine never showed it; on a quiet one, 2 of 8 did.

**Fix.** The test truncates again if all truncated files are gone without a report. Its workload, limits and assertions are unchanged. The
tester of the fixes (a model) found it as strict.

**Cost.** None.

**Test.** That test.
