# H3: one account's bulk transfer stopped the messages of later partitions

**Found by** the core tester (a model).

**Symptom.** While one account sent 140 MB over a link of 8 Mbit/s, none of eight short messages of other accounts was delivered in 90 s.

**Cause.** The round robin existed only within a partition. Freed credit was announced in index order, and the first partition took all of it.

| Option | Why not |
|---|---|
| Rotate the announcement | A verdict or a tick also wakes the busy partition, which then asks first anyway. |
| Hand the credit to the waiting partitions in strict order | Each hand-over waits for a commit, which would limit a fast link to one turn for each commit. |

**Fix.** The link remembers whom it has refused (`link/src/shares.rs`). A partition that has reserved 256 KiB in a round is refused while another
waits that has not. Nothing is refused while nobody waits, and the order of requests does not matter.

**Cost.** A clock read and two short list searches for each delivery. A partition that stops while it waits can delay the others by 500 ms.
Throughput was not measured.

**Test.** `shares::tests::partitions_share_a_full_link_equally_whichever_asks_first` in `vireo-link`.
