# Bulk copies: a new Raft node, and a large account

## Raft snapshots

Problem: a snapshot of 1,391 MB took 9 s to send and 13 s to install, 63 MB/s in all. The leader decoded every row, and the receiver spooled them, sorted them and wrote them again.

| Option | Result |
|---|---|
| Install the rows while they arrive | Not built. At most 1.7 times, and the store's checkpoint lock would be held for as long as a deposed leader is silent |
| **Copy the engine's files into a directory beside the store, and rename it** | Chosen. It shares the [images](mirror-copy-format-3.md) of the mirrors |

`install_rate` compares both paths without the network. Small rows are read at 245 MB/s and then installed at 545, or 170 MB/s together; their files are copied at 1,870 to 2,110. Bodies go from 520 to 1,300.

The cost: deleted rows that no compaction has removed are copied too, and damage in one of them fails the copy. A backup still copies rows.

## A large account's move

Problem: the first pass had one chunk of 512 KiB in flight, and each waited for a round trip and for the destination's commit. A window existed only for [a copy that lags](bugs/moves/busy-move-never-ends.md),
because a fixed one fills the queue of a slow link, where other accounts' messages wait too. The window now follows the chunks' delay, as in TCP Vegas.

`large_move --mail-mib 48 --flow-count 600 --bandwidth-mbit-s 10000`, with a development build on a busy machine. The mirror is as far away as the other relay.

| Seconds | No added delay | `--round-trip-ms 100` |
|---|---|---|
| Before | 9.3, 3.5, 3.0 | 31.5, 25.3, 25.3 |
| The window shrinks for each chunk that takes 20 ms over the minimum | 5.1, 1.8, 3.0 | 27.5, 25.3, 25.3 |
| It shrinks only if a whole window is late against the mean of single chunks | 5.8, 3.0, 5.1, at twice the load | **9.7, 7.3, 7.3** |

The first rule took the jitter of commits for a queue. An earlier one, two more chunks for each that is on time, tripled the queue of a slow link in a simulation; the present one adds at most one chunk there.
At 100 ms, the p99 of the moving account's own deliveries rose from about 0.7 to 0.9 s. Without delay no gain is shown.
