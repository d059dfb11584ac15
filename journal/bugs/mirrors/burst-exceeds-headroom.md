# A relay served no reads if its mirror's free space fell right after a burst

**Found by** the developer of [an earlier fix](low-mirror-volume.md) (a model), in one of three runs with 50 MiB free.

**Symptom.** Reads and acknowledgements were `unavailable`, although the volume had more than the 32 MiB that headroom may not use.

**Cause.** Only an offer renewed a source's headroom, and a relay requests one each second. A copy that had grown by half since then had none left when the quota fell.

**Fix.** Before a mirror lowers its quota below twice its data, it renews the headroom of its sources within the previous quota.

**Cost.** That step takes time quadratic in the number of sources, about once a second while free space is low and falling.

**Test.** `mirror-volume-shrinks-after-burst`.
