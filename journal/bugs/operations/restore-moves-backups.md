# `relay restore` moved other backups among the replaced files

**Found by** reading (a model); it was not shown on a running relay.

**Cause.** `restore` and `reset` moved everything in the data directory to `replaced-N`, except the backup that was being restored. They then advise deleting that, which would delete any other backup kept there.

**Fix.** A subdirectory with a manifest of its own stays, except `damaged/`.

**Test.** `moving_files_keeps_links_to_volumes_and_excluded_paths`.
