# A drain's own chunks timed out its fences

**Found by** the core tester (a model).

**Symptom.** In a drain of 40 busy accounts over 3.2 Mbit/s, 19 of 34 fences timed out, and each timeout discarded a complete copy.

**Cause.** A fenced account's last chunk waited behind up to 31 chunks of other moves, for longer than the fence's 20 s.

**Fix.** The send queue puts a chunk with a release before the other large chunks. That passed its first run of `move-busy-link-times-out-fences`, but failed 3 of the next 8:
the socket's send buffer held another 3 to 4 MB. With `TCP_NOTSENT_LOWAT` on Linux, the unchanged script passed 10 of 10.

**What remains.** Nothing overtakes the bytes in the network, so a path that buffers 20 s of them still times fences out. The script's proxy could grow such a buffer, and now has a fixed one.
An account that changes by more than one chunk while it waits sends the earlier ones without priority.
The limit cannot grow with the transit time: deliveries wait during a fence, and P5 bounds that wait. A timeout loses nothing, and the move starts again. Pacing a drain's chunks by the
transit time would keep it from filling such a buffer itself; that was not built. `move_commits_after_its_last_chunk_was_buffered_for_over_20_seconds` is the expected failure.

The script could pass without any fence, and now requires 10.

**Test.** `last_chunks_overtake_other_chunks_and_keep_their_order` in the link's tests.

Status: tried and not fixed
