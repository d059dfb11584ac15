# A federation's first relays did not mirror each other

**Found by** the operator tester (a model).

**Symptom.** With `mirror_host.max_relay_count = 0` on the directory's nodes, no new relay ever served.

**Cause.** A relay is a candidate only with a descriptor. A new one published that under its first lease, which needs a commit, and so a mirror.

**Fix.** A start that has found no mirror publishes the descriptor, as one that [waits for its mirror](mutual-mirrors.md) does.

**Cost.** Such a relay is listed before it serves, and a repair of the directory awaits it.

**Test.** `mirrors::placement::first_relays_mirror_each_other_if_the_directory_accepts_no_copy`.
