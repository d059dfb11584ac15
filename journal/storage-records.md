# Compact records

An exchange (one message in plus one out) logged 2,930 bytes, and the local log, each mirror and each follower write all of them. A dump of
a real log showed 1,760 bytes of envelopes. Most of the rest were ids: a submit repeats its recipient and device in the outbox key, the envelope, the
flow key and the queue key.

A mirror sees each commit's size, and its operator can send messages. Any saving that depends on two users' rows is therefore an oracle.

| Option | Bytes | Result |
|---|---|---|
| Drop overwritten rows, then LZ4 over a commit | 2,060 in a prototype | Rejected. A message to a guessed account shrinks the commit if someone else wrote to that account too, since one header row is dropped. |
| LZ4 for each account | Not built | Rejected. It has the same oracle, because the rows of one account are where two senders meet. |
| LZ4 for each input | Not built | Rejected. The sender chooses its message key and ciphertext, and the recipient's header is in the same input. Matches of 4 bytes would reveal that header's counters and last key byte by byte. |
| **For each input and account, a dictionary of the whole 16-byte words in its keys** | **2,205** | Chosen. Only ids and message keys are words, so a guess must be complete, and the sender of the input knows them anyway. |

A timeline key is no word: its last 16 bytes are a small storage id and a position, which can be guessed. Overwritten rows are dropped only for
flows, which one device alone changes. What a size still shows: the lengths of an account's counters and timers, as before; how many of its three
header keys are zero; and that a sender wrote to itself.

The 2,205 bytes are from one run of `comparison/busy.toml` at multiplier 1.5. In a profile of that relay, encoding took about 1% of the CPU time, in the
partitions, and the whole apply thread, which expands the records, 1.9%. The leader expands its own records instead of keeping the plain rows, so that it applies exactly
what it has logged.

Not built: fewer copies of a commit. `memmove` on the log and apply threads was 0.5% of that profile in all.

## The overlay

A writer kept its unapplied keys in sorted arrays. A hash index that is sorted only for scans changes nothing for small commits (62.4, 65.1 and 61.7 CPU-µs
per exchange before; 62.4, 65.7 and 60.5 after), but helps a saturated writer, whose arrays are long: 63.4, 63.5 and 64.5 before; 53.9, 62.1 and 59.7 after. The pairs ran
simultaneously on a loaded machine, with `message_path --writer-count 1 --account-count 50000 --memory-mib 256` at rates of 15,000 and 150,000.
