# Mirror copy format 3: restore on demand

**A design with a model. Nothing of it is built, and every figure that is not marked as measured is computed.**

## The problem

After the loss of its disk, a relay serves nothing until it has read its whole copy: 22 s for 1.5 GB and 78 s for 10.6 GB (measured), and
an hour or more for the largest relay. Format 2 cannot do better, for three reasons.

- A part is current only together with every later commit. An account that is served from a part alone has stale watermarks, and repeats messages.
- That log is one to six times the store, and has no index.
- A part is one hash chain, with rows in file order, so it can only be read from its start.

## The design

The copy is a short log above a tiered set of immutable, sorted *runs*. The relay writes and merges them. The mirror still stores and returns bytes that it cannot read.

A run has a key range and an interval of commits, `(after, through]`. It holds the last version that the interval wrote to each row of the range, or a
tombstone. A *base* has `after` = 0 and no tombstones. `through` is always the exact cut of a local checkpoint, so a run holds only confirmed commits.

| Step | When | Source of the rows |
|---|---|---|
| A run of the first tier | Each local checkpoint, so after at most 128 MiB of log | The frozen memtable |
| A merge of 8 adjacent runs into one of the next tier | When a tier has 8 | The relay's own copies of those runs. The engine drops tombstones, so it cannot supply them. |
| A base for one range, in rotation | When the last tier would exceed an eighth of the base | The local checkpoint, as a part today |
| Deleting a run | Once a durable run covers its range and its interval | |

The rows form three classes, each with its own runs, so that the large ones never delay the small one.

| Class | Rows | Needed before an account is served |
|---|---|---|
| State | `records`, and the timers and peer queues | Yes |
| Keys | Key records | Only for a key at or below `highest_key`. A run's label has the range of its keys' timestamps, so a retry reads few runs. |
| Bodies | Timeline entries, their index rows, outbox rows | Only for a read, a retransmission, a repeated delivery or a move |

**A body stays in the log that wrote it.** Its row in a run holds the index of that commit, which the engine has as the row's sequence number, and the
installer must keep. The register maps an index to one segment, and that segment has one writer and its own key, so the pointer needs no hash. The log is
therefore as long as today, but only its end is replayed. A base copies the bodies that would keep old log alive, by today's rule for [partial parts](mirror-partial-parts.md).

**Blocks.** A run is a tree: blocks of about 4 KiB of rows, index blocks of 32 KiB, and a root in its encrypted label. An index entry has the child's first key,
offset, length and keyed hash. The block's cipher key derives from that hash, as today, so one block is authenticated without its neighbours, and a changed, moved or
older block fails. A run above the base also has a filter of its accounts. The mirror sees offsets and sizes:

- Blocks are padded to 512 bytes, and an account's rows start anywhere in one. Prefix compression restarts at each flow, so no size depends on whether two users' ids are equal.
- During a restore, the mirror sees which offsets are read when. That shows that some account is active, as the times of commits do, and names none.

Two requests are new, on `vireo-mirror/4` only: `ReadBytes(segment, part, offset, length)`, and a `Read` of single blocks of a commit. A run is uploaded and deleted as a part.
With a mirror of version 3, the relay writes format 2 and restores as today. An exporter reads runs with the segment's deposited key.

## A restore

1. Seal and adopt, by today's rules. Read the labels, and check that the intervals of each key range reach from 0 to the newest cut without a gap.
2. Create an empty store in which every key range is *missing*. Apply the log after the cut as ordinary writes. Check the receipt, whose row is always in a run of the first tier or in that log.
3. Serve. A read of a missing range is a cache miss, unless the row has been written since. The core already parks the account until a load ends.
   The load fetches that account's rows of one class, at most 256 KiB around the key, so one huge account delays only itself.
4. Fetch the rest in key order, behind the commits and the loads: state, then the newest keys, bodies, and the older keys.

Fetched rows are installed *below* all written ones, and are not logged or sent to the mirror again. New commits and their runs continue on top of the old runs, so the
mirror's copy is complete at every moment, and a second loss is the same as the first. A takeover is the same path on a store that never commits.

| Condition | Without it |
|---|---|
| A fetch accepts only runs without a gap | A mirror that withholds a run rolls an account back |
| A run above the base has its tombstones | A deleted row returns |
| A run is deleted only once another covers it | The copy is incomplete |
| A read of a missing range waits | A flow record is taken as absent, and a message is repeated |
| A fetched row does not replace a written one | A confirmed write is lost |
| A compaction keeps the tombstones of a missing range | The fetch brings a deleted row back |
| A fetch that ends after its range is installed is discarded | The same, when a load and the background copy race |
| A range's mark is durable only after its rows | A crash turns missing rows into absent ones |
| A base is written only from an installed range | A second loss loses the rows that were not fetched yet |
| The log is not trimmed while a range of bodies is missing | The relay cannot know which bodies are live, and deletes one |
| A new base has each body whose commit is trimmed | It covers the only copy of that body |

`testing/simulator/tests/restore_on_demand.rs` checks these. With all of them, no state of 3 commits and 3 crashes or losses, in any order with checkpoints, merges, bases,
trims, two concurrent fetches and a withheld run, gives a wrong read or an incomplete copy: 574,575 states. Without any one, there is a counterexample.
A paused mirror is a fetch that does not end. The first model had two ranges, and needed 1.9 million states for 2 commits; ranges share no condition, so one suffices.

Not modelled: the seal and forks, which the mirror model has; scans and splitting a range; a switch of mirrors during a restore; and liveness.

## Cost

For the largest relay: 22,500 exchanges a second among 4.5 million accounts, with lognormal activity (sigma 1.5), a median of 12 contacts, and 30 GB of state.
An exchange changes two headers of 100 bytes, two flow rows of 130 and a cursor of 50. A checkpoint is 2.5 s apart, and its run has 27 MB.

| Runs in a merge | Tiers | Runs at most | Bytes per exchange: tiers + bases | Blocks read for an account | Tiers on both disks, at most |
|---|---|---|---|---|---|
| 4 | 6 | 18 | 1,900 + 130 | 6.8 | 31 GB |
| **8** | 3 | 21 | 1,190 + 1,050 | 5.8 | 9 GB |
| 16 | 2 | 30 | 870 + 2,090 | 5.8 | 6 GB |

**So the state costs about 2.2 KB per exchange, as much as the log.** Parts cost 0.3 to 1.9 KB today. That is the price of the design, and the first thing to measure. Two ways lower it:
a first tier only every 512 MiB of log saves about 0.3 KB for 1.5 s more replay, and a run can point to the log for small values too, which the model covers. A relay whose
state is under 1 GB needs one tier and no index lookups, because it reads all of its state in 3 s.

The pause is the seal, the replay of at most 128 MiB (0.4 s at the installer's measured 300 MB/s), and the first tier. After it, that relay needs 43,000 accounts in the
first second and 1.3 million in the first minute: 250,000 random reads and 1 GB a second at first. **A mirror with less than that makes the first seconds slow**, so loads must precede the
background copy on the mirror too. At 10 GB and 6,000 messages a second, it is a quarter of that for a few seconds, until the background copy has all state.

## Rejected

| Option | Why |
|---|---|
| Index the parts, and replay the whole log first | The log grows with the store |
| Refresh the parts of the state often enough to bound the log | 30 GB for each 128 MiB of log |
| One image of each changed account at each checkpoint | An account has 6.7 KB on average, and most change once between two checkpoints |
| A chain of deltas for each account, with an index of their heads | The index is itself 4.5 million rows that change at each checkpoint, and needs tiers. So does the collection of old deltas. |
| Ship the engine's files, and fetch their blocks | Over 5,500 bytes per exchange, a format that depends on the engine, and no hook in it for a block that is not there yet |
| Let the mirror merge | It would need the keys' order, and so the accounts |

## Open

- **A lost mirror** can use the same runs: the new mirror gets the log and the tiers at once, and bases in the background. A range without a base there is what that copy lacks.
  The rule for an account whose first commit precedes its base needs its own model.
- If the mirror is lost during a restore, the missing ranges are lost. Until the restore ends, that data has one copy, which `status` must say.
- A switch of mirrors during a restore must keep the old mirror in the register until no range is missing.
