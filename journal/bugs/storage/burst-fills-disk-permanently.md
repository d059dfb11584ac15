# A burst left a relay with a small disk refusing messages permanently

**Found by** the core tester (a model), with a drain onto a relay that had 230 MiB.

**Symptom.** The relay discarded the incoming copies, and still refused submits, also after a restart.

**Cause.** The log kept ten spare segments, 109 MiB, whatever the free space. On larger disks, the two memtables could exceed the reserve, so that the checkpoint which would free the deleted rows did not fit.

**Fix.** Below 192 MiB of free space, each log keeps two spare segments. Empty commits purge too; without that, the first version freed nothing on an idle relay. A relay's reserve is at least its unflushed commits; [adding them](reserve-stalls-relay-with-free-space.md) was wrong. Drains also reserve their space.

**Cost.** One `statvfs` for each purge of a log with more than two spare segments. A nearly full relay refuses up to 128 MiB earlier while a checkpoint runs. On a full disk, fewer commits fit the spare segments.

**Test.** `storage-spare-log-keeps-disk-full` shows the first cause. The second depends on a race: the tester's drain showed it in 3 of 10 runs, and no test of the project does.
