# A drain's own chunks timed out its fences

**Found by** the core tester (a model).

**Symptom.** In a drain of 40 busy accounts over 3.2 Mbit/s, 19 of 34 fences timed out, and each timeout discarded a complete copy.

**Cause.** A fenced account's last chunk waited behind up to 31 chunks of other moves, for longer than the fence's 20 s.

**Fix.** The send queue puts a chunk with a release before the other large chunks. In one run of `core-busy-link-times-out-fences`, 0 of 18 fences then timed out.

**What remains.** An account that changes by more than one chunk while it waits sends the earlier ones without priority.

**Test.** `last_chunks_overtake_other_chunks_and_keep_their_order` in the link's tests.
