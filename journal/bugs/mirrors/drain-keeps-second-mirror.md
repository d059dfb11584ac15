# A drain never ended if its relay was a second mirror without a replacement

**Found by** the operator tester (a model).

**Symptom.** Three relays had `mirror.count = 2`. After the drain of one, both others stayed in its `mirrored_relays`.

**Cause.** A relay kept each working mirror until a better one could take its place.

**Fix.** It leaves a mirror that offers no room, as a draining one does, if a quorum of others remains.

**Cost.** The relay then has fewer mirrors than `mirror.count`, of which `doctor` warns.

**Test.** `mirrors::commands::drained_mirror_is_released_without_a_replacement_if_a_quorum_remains`.
