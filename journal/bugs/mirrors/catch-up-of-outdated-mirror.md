# The catch-up of an outdated mirror delayed the return of the last one

**Found by** the developer of the store (a model), through `mirrors::switching::restarted_mirror_gets_only_the_missed_commits_…`, which timed out now and then. It did so with the release 1b487a5 too.

**Symptom.** A relay stayed on a directory node for over 90 s, although its mirror had restarted at once and lacked 15 records.

**Cause.** The relay had used mirrors A and then B. B failed after its copy was complete, but before the register had dropped A's segment. While B was down, A counted as a returned mirror,
and its catch-up of 14 MB at 1 Mbit/s kept B waiting. I first suspected the mirror's bandwidth limiter; the byte counts of the relay's sockets showed the transfer to A.

**Fix.** Only a mirror of a segment that the last complete copies needed counts as returned.

**Cost.** None. A second later, the register would not have listed A.

**Test.** The same test, which reaches this order of events in some runs only.
