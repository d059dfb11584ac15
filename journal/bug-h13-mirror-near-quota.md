# H13: near a mirror's quota, damage or an erasure stopped the relay for good

**Found by** the storage tester (a model). Readers of the issues and records added the lowered quota.

**Symptom.** With a store of 160 MiB and a quota of 300 MiB, one flipped bit left the relay `copying` and full for ever. After an erasure, the relay refused its own mirror.

**Cause.** The quota lets a store grow to about 60% of it. A damaged segment was kept whole until its replacement was complete, and a new mirror had to have room for twice the store.

**Fix.** A damaged segment loses each part that newer ones replace, as an intact one does. Nothing else of it is deleted, because a restore may not need the damaged bytes.
A relay that can save nothing and has found no mirror accepts one with room for 1.25 times its store.

**Cost.** On such a mirror, new messages can wait as near any quota.

**Still open.** A mirror whose quota falls below what it stores accepts no commit. I did not try that part.

**Test.** `mirrors::placement::store_above_half_of_the_only_quota_is_copied_again_after_damage_or_an_erasure`. The mirror model has no damaged copies; the deletion uses
`Coverage::list_trims`, which `coverage_model.rs` checks.
