# Compaction after damage

A compaction that read a damaged block was suspended. Each checkpoint then added a sorted run, the table list allows 255, and
the node stopped after 250: two hours on a quiet relay, and minutes at full load, which may be too short for a drain.

- **Drop the block.** Its rows would look absent, or their older versions would return, so a message could be delivered twice.
- **Drop it and record its key range as lost.** This needs a new store format, and `lsm-tree` cannot replace a single table.
- **Compact around the table.** A compaction strategy cannot be written outside `lsm-tree`.
- **Exit at once.** The intact accounts could not move away.
- **Move all tables, unread, to the last level, and merge later rows only in the levels above.** Chosen. It uses two
  strategies that `lsm-tree` exports for its own tests, `MoveDown` and `PullDown`.

The damaged block stays on disk, so each read of it keeps failing. No marker file is needed: only a quarantine gives the last
level more than one run. If it leaves one run, a restart forgets it until a compaction meets the damage again.

Two traps in the library. `MoveDown` into an *empty* level concatenates overlapping runs into one invalid run, so the first
checkpoint of an empty tree now goes straight to the last level. And leveled compaction reads only the first run of a level,
so a build from before this change must not open a quarantined store.

The costs: quarantined rows and all tombstones keep their space, reads visit more runs, and whole levels are merged at a time.
None was measured, since the state is meant to last until the drain ends.

## A damaged leader's snapshot

A snapshot is a copy of files, so one damaged byte failed every attempt. A leader then passes leadership to an intact voter, but a single node that grew to a group had none, and could never get a second copy.

| Option | Result |
|---|---|
| Fall back to rows | A damaged row can be neither read nor omitted, because it would then look absent or old |
| Always copy the damaged files | While the only intact voter is down, the others would commit without it, and a snapshot would later replace its rows |
| **Copy them once every other voter is damaged or needs a snapshot itself** | Chosen. The same reads fail in the copy. A file that cannot be read at all still fails the snapshot |

That rule alone let a damaged snapshot replace a store that was outdated but intact, and so the last readable copy of the damaged rows. The receiver now decides too.

| Option | Result |
|---|---|
| Fill the damaged blocks from the receiver's rows | Right only for tables that have no later write than the receiver. Not built: it needs a merge of two stores |
| Keep the old store beside the new one | Needs twice the space, and keeps deleted ciphertext where no purge reaches it |
| **Refuse, unless the store is empty or damaged too** | Chosen. A refusal makes the node read all its files once, because a copy of a damaged store does not know of its damage. The node stays behind until the operator moves its directory away, which stops a group that needs it for its quorum |

`damaged_snapshot/model.rs` checks both rules, and catches a mutant of each.
