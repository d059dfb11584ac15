# A retry was refused just before its deadline

**Found by** the history checker, in the scenario `recoveries-expiry` with seed 71031 and a delivery window of 3 s.

**Symptom.** Two retries got `key_too_old` about 3 and 18 ms before the window's end. No message was lost or repeated.

**Cause, from reading.** Since b985504, a recovered account's home adds its lag behind the directory's clock, and that estimate is not 0 for equal clocks.
From a window of 20 minutes on, an older and larger margin applies instead.

That change stays, because it keeps a delivered retry from expiring.

**Test.** None.

Status: not reached
