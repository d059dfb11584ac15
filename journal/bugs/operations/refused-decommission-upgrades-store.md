# A refused `decommission` upgraded an earlier release's store

**Found by** the tester (a model) of the store's fixes.

**Symptom.** The command advised running the relay again, but the earlier binary refused the store's new format.

**Cause.** The check opened the database as a node does, which raises the format and starts compactions. Taking the lock also created a mistyped data directory.

**Fix.** `Database::open_read_only` writes no manifest and starts no thread. The commands lock only a directory that exists.

The engine can still delete table files that a kill has left unlisted, as any release does at its start.

**Cost.** None.

**Test.** `read_only_database_replays_the_log_of_an_earlier_format_and_changes_no_file` in `vireo-storage`.
