# A fallback exporter that had blocked the relay stalled its takeover

**Found by** a tester (a model) of [an earlier fix](mirror-that-cannot-export.md).

**Symptom.** The takeover waited although another exporter consented.

**Cause.** An exporter that blocked the relay after its offer was never replaced.

**Fix.** It declines, and another is chosen.

**Cost.** None is known.

**Test.** `takeover-blocking-fallback-exporter-stalls-takeover`.
