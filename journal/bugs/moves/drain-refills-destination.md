# A drain filled its destination's disk again and again

**Found by** the core tester (a model).

**Symptom.** Twenty accounts of 40 MB were offered to a relay with 370 MB. All copies ran at once, filled the disk and were discarded, every 35 s. The relay refused 88% of its own users' submits.

**Cause.** Each account was compared with the free space alone.

**Fix.** The copy of an offered account reserves space across all partitions, and one that does not fit beside the others is refused until the next offer. A source that is silent for a minute reserves nothing.

My first version reserved the estimate, and still filled the disk twice, because the log holds the rows a second time. A reservation is now twice the estimate, and at most 256 MiB above it.
The tester's script then showed no refusal, and the drain stalled after five accounts.

Moves that a device requests reserve nothing: a false estimate could otherwise delay a recovery. They have a backoff.

**Cost.** A drain or takeover leaves part of a small destination's space unused.

**Test.** `shares::offered_accounts_are_copied_together_only_if_all_fit` in the simulator, which has one partition.
