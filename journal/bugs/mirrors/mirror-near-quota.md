# H13: near a mirror's quota, damage or an erasure stopped the relay for good

**Found by** the storage tester (a model). Readers of the issues and records added the lowered quota.

**Symptom.** With a store of 160 MiB and a quota of 300 MiB, one flipped bit left the relay `copying` and full for ever. After an erasure, the relay refused its own mirror.

**Cause.** The quota lets a store grow to about 60% of it. A damaged segment was kept whole until its replacement was complete, and a new mirror had to have room for twice the store.

**Fix.** A damaged segment loses each part that newer ones replace, as an intact one does. Nothing else of it is deleted, because a restore may not need the damaged bytes.
A relay that can save nothing and has found no mirror accepts one with room for 1.25 times its store.

**Cost.** On such a mirror, new messages can wait as near any quota.

**The lowered quota.** A mirror whose quota fell below what it stored accepted no commit, so nobody could read or delete anything. A smaller relay that grew on the same mirror could take the
last room too. Each source now keeps a *headroom*: the room that it was once offered, up to half of a small copy or a quarter of a large one. It is part of the ordinary offer, and is below the
reserve at which a relay defers new messages. A file records the last limit, because each restart of the mirror would otherwise give a hostile source more.

The first version hung in its test. The relay filled the headroom with a checkpoint that could not fit, and then paused for four times the time that this had waited. It now starts none that cannot fit.

**Cost of that.** A mirror can exceed a lowered quota by the headroom. Lease renewals use it up slowly if no user deletes anything, and it does not exist on a [volume that is really full](low-mirror-volume.md).

**Tests.** `mirrors::placement::relay_whose_quota_falls_below_its_copy_…`, the unit tests of `headroom.rs` and `quota.rs`, and
`mirrors::placement::store_above_half_of_the_only_quota_is_copied_again_after_damage_or_an_erasure`. The mirror model fails without `Condition::KeepDamagedSegment`.
