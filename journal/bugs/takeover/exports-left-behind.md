# An interrupted export stayed in the data directory

**Found by** reading (a model).

**Symptom.** After a crash during an export, `relay reset` and `relay restore` left the other relay's store in `exports/`. So did a start as a follower.

**Cause.** The commands took each directory with a manifest for an operator's backup. Only a leader removed old exports.

**Fix.** The commands move exports with the other files, and each start removes them.

**Cost.** None.

**Tests.** `moving_files_keeps_links_to_volumes_and_excluded_paths` and `start_removes_an_interrupted_export_without_becoming_the_leader`.
