# A relay did not restart while its only possible mirror was draining

**Found by** the operator tester (a model).

**Symptom.** After a graceful restart the relay served nothing, and reported that its mirror had no room. That mirror was running for it, with a complete copy and a nearly empty disk.

**Cause.** A draining mirror offers no room, so that its relays leave, and a relay opens no segment on such a mirror.

**Fix.** A relay that has found no other mirror sends 1 MiB of an unfinished part to one that offers nothing but holds its copy. A full mirror refuses that, and a draining one is used.
A flag in the offer would have needed an upgraded mirror.

**Cost.** While a relay waits for a full mirror, each attempt sends it up to 1 MiB.

**Test.** `mirrors::commands::relay_restarts_while_its_only_possible_mirror_drains`.
