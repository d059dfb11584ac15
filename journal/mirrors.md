# Mirrors: the rules

A single node's disk was the only copy. Losing it lost every unread message, and three of six copies that were 0.2 to 0.6 s old
started undetected and lost 15 to 87 saved messages each. Raft across operators was rejected, because every voter could
impersonate the relay. A mirror only stores ciphertext, and the directory decides who writes.

The starting design had been model-checked in the abstract. Running the production rules in the simulator changed three things.

| Change | Why |
|---|---|
| A local tail counts if the last segment's *writer* wrote it, not only if it was written in that segment. | A store cannot undo commits. With the narrower rule, a crash just after a switch, or a stop with an unconfirmed commit, would cost a full restore. One process's log never forks, so the wider rule is safe. |
| Restored records are stamped with the previous writer. | The first version stamped them with the new one. A crash before the new segment is registered, followed by the loss of the mirror, then discards confirmed commits that are on the local disk. |
| A start raises the epoch before a restore extends a current log. | With two mirrors that both must sync, one start seals the shorter log and crashes with its proposal in flight. The next restores the longer one, and then the proposal is registered. |

The last one was a wrong guess twice over. It was added after the first failing seed, and removed when no seed among tens of
thousands failed without it. Seed 19172 of a later version of the walk then failed. The other conditions fail within 700 seeds.

A mutant falsifies the input that a condition depends on, such as a boot id or a register, so the rules contain no mutant code.

## Outside the fault model

- A directory that is itself rolled back would have made a relay replace its newer store with an older copy. The writer's id
  now contains its epoch, and a start that finds a lower register replaces the register instead.
- A load run erased a relay together with its only reachable mirror, and the relay started without 0.8 s of commits. If both
  its disk and a mirror lack the last segment, a start now waits for the operator.

## Noticing a failed mirror

A fixed timeout that meets 1.5 s would also fire on a loaded machine or a slow link, and each switch copies the whole store.
Instead, 400 ms without a byte from the mirror only starts a race: the relay opens a segment elsewhere and reads the register,
and switches if both succeed while the old mirror is still silent 400 ms later. Local load delays both sides of that race. The
mirror reports progress on partial frames. The register is read first because a proposal suspends commits until the directory
answers, which would turn a directory outage plus a short pause of the mirror into a long stall.

## Found by running it

- With a mirror 300 ms away, one device reached 188 messages/s instead of 500. Its upload window took the commit's latency for
  a queue, because it had measured the round trip in the handshake. It now measures it on idle submits.
- Repair first required a complete current mirror. But a backfill reads every block, so it is what usually finds the damage, and
  then it never completes. Repair now uses any listed segment.

`mirror.count` is 1 because a second mirror doubles the traffic and the syncs, and a start after a crash then needs both.
