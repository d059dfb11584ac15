# `replication enable` with `mirror.enabled = false` discarded a mirror's copy

**Found by** the operator tester (a model).

**Symptom.** An operator added that key together with `[replication]` to the file of a running, mirrored relay. `enable` skipped its checks, and after a restart one voter served and cleared the register.
The loss of its disk then lost a delivered message.

**Cause.** The command asked the edited file whether the relay is mirrored, and only a single node's start required `mirror.discard_copies`.

**Fix.** The command also asks the running node. A group whose register lists a segment waits for its second voter, unless it has both `mirror.enabled = false` and `mirror.discard_copies`.

**Cost.** A lone voter with `mirror.enabled = false` reads the register before it serves, as one with the default does.

**Test.** `mirrors::commands::conversion_with_disabled_mirrors_keeps_the_copy_until_it_is_discarded`.
