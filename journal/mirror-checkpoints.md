# Mirrors: checkpoints and restore

A mirror may use twice the size of the store, and cannot compact what it cannot read.

| Option | Result |
|---|---|
| A whole snapshot, then the log | Not built. While the next snapshot arrives, the mirror holds two and a log, which is over the limit whatever the log's length. An interrupted copy starts again. |
| Copy the store's immutable files | Not built or measured. Every compaction's output would cross the network, and the mirror's format would depend on the engine's. A restore would be a plain copy, so it would be faster. |
| **Parts of a snapshot, replaced in rotation** | Chosen. Commits only put and delete whole rows, so parts of different ages plus the log since the oldest give the exact state. |

The log was first limited to half of the store and 4 MiB. That sent two bytes of checkpoint for each byte of log, 14.3 GB for 4.5 million
messages, and rewrote small stores constantly. It may now take what the 16 parts leave of 1.875 times the store, and at least 32 MiB.
Parts lack the tables' prefix compression: for message keys they were 1.32 times the tables.
Parts use the row batches and the installer of Raft's snapshots, and the same loop does the backfill of a
new mirror, which therefore resumes.

The position in the hash chain is a row that each local commit ends with, 38 bytes. That left the formats of the log, the manifest
and backups unchanged.

## The installer

It inserted rows into a memtable, wrote that, and compacted, in turn. Now threads sort runs of 16 MiB by offset and write their tables
in parallel. Measured with the `install_rate` example, alternately, on a 32-core machine under heavy other load:

| Rows | Memtable | Sorted runs, 3 threads |
|---|---|---|
| 12 million of 48 bytes | 63, 78, 54 MB/s; 316 to 367 MiB | 357, 288, 314 MB/s; 161 to 209 MiB |
| 600,000 of 1 kB | 308, 300, 244 MB/s; 211 MiB | 549, 631, 505 MB/s; 137 to 141 MiB |

Four threads with runs of 20 MiB reached 433 and 715 MB/s in one run each, but 233 MiB left too little of the 256 MiB for the rest of the process.

## Near the quota

A store of 160 MiB under a quota of 300 is sent about ten times while it grows, and a message waits for up to two passes: 13 s at 31 MB/s. On a shared disk that once exceeded 30 s.
The first guess, a change of the placement, was wrong: that relay has one mirror. A pass that ended with a full mirror was also followed by a pause of four times its duration, even if new
messages had filled it. That pause now follows only a pass that has made no room; its share of the 30 s is inferred, not measured.

A mirror's files once exceeded a quota of 4 MiB by 77 KB, just after it had refused a part. The quota counted listed files and running uploads, and an abandoned or trimmed file stayed for up to a second.
A write that needs their space now removes them first. Counting them in the offer instead would make a relay defer messages after each trim.
