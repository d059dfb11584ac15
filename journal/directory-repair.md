# Directory repair

## Problem

With all directory nodes restored from copies after a registration, a move and a revocation, the directory started without a warning. The new
account could not be found, the moved one became active on two relays, and the revocation was undone. Raft's start-up rule compares a node with
the other voters, so it sees nothing when all go back together. Only the relays know better, and no relay is trusted.

## Detection

| Option | Result |
|---|---|
| A relay reports a change feed number above the directory's | Rejected: unsigned, so any relay could stop the federation. |
| A committed route that outranks its register stops the directory | Rejected: it misses revocations, aborts and mirror changes, and a relay that withholds n lost routes can stop it n times. |
| A signed counter | Rejected: a restored directory that decides anything passes the old value again. |
| A signed `(term, counter)`, sent once a second | Rejected: a relay acts on an answer for up to a second without evidence of it, and can get a decision before it presents what it has. |
| The same in every request and answer, with a generation | Chosen. About 110 bytes a request, and one signature for each answer that follows a new decision. |

Waiting for every relay after each cold start would close the window before the detection, but one stopped relay would then block the directory
after every power loss. So the wait is 3 s, and the documented restore uses a forced bootstrap, whose new group id starts the repair unconditionally.

## Repair

- One version number for a relay's whole snapshot was the first design. A revoked relay that reaches the restored directory first could raise it past
  its revocation by changing its mirror register. Each part therefore has its own order.
- One stage was the first design too. It deadlocks if the relays restart with the directory: a relay needs its mirror register to start, and its store
  to list its routes. That is also why the evidence is in files beside the store.
- An aborted move leaves no signed record, and its release would commit against the restored fence epoch with an outdated copy. Raising the takeover
  epoch voids all of a relay's releases in one write, and the phase `returning` already makes a relay compare its accounts before it gets a lease.
- A wrapper around the state finds the decisions from the written keys. Calls in each rule would be forgotten by the next rule.

## What the simulator found

Its first version failed 12 of the first 167 seeds, most through its own approximation of the mirror register. It also showed:

- A relay that is the only witness of a lost takeover can present it in a later repair, next to a register in which the relay has continued. The end
  of a repair now raises the register's epoch and seals again. Raising it by 1 failed 1 of 10,000 seeds: a skipped relay had reached exactly that
  epoch in the lost history, and switched mirrors during its export. It now rises by 1,024.
- Relays got no snapshots until a repair had ended, so a second restore lost the mirror changes of stage 2 (1 of 10,000 seeds). They now get them in stage 2.
- A route that was committed and read by others, but stored by no home, is lost. If a hop then overtakes it, senders that have cached it stall. Closing that
  needs every relay to store every route that it reads. It is a documented limit, and the walks restore only when unstored routes are also unread.
- Two restores can reach the same generation if only a hostile relay saw the first. It can then cause one more repair, so the checked bound is one
  repair for each restore.
- A claim that the home has recorded stays in force if the directory loses it and its relay vanishes. The user must recover again, as without the restore.

## The rules in full

`vireo-sim directory-repairs` checks these rules, and finds a violation without any condition that is marked ✓.

1. **Receipts.** The directory numbers its decisions, and keeps the last number of each leadership term. Each answer of the leader to a relay carries a signed
   *directory receipt* `(term, number)` that covers the answer.
2. **Snapshots.** A *relay snapshot* is a signed copy of one relay's admission, closing state, mirror register with its encrypted keys, takeover, withdrawn
   boots with their evidence, descriptor and consents to export it ✓. Every relay gets every snapshot with its lease renewals. `revoke` and `declare-lost` return once the running relays have theirs, or after 3 s.
   A [relay's receipt](../docs/recovery-rules.md#receipts) changes each second, so only 16 other relays keep it: each reads one signed *receipt page* a second.
3. **Detection.** A relay presents its newest receipt with every request to the leader ✓. One that the directory lacks starts a repair, and so does a forced bootstrap ✓.
   After a start of all nodes, the leader waits up to 3 s for every relay's receipt ✓, and without a limit for those of a majority of the *witnesses* ✓: the relays that were renewing their
   leases in the last 30 s of the stored history. One without a receipt counts for neither side. The start is itself a decision ✓, so two starts from the same disks share a witness that exposes the second.
4. **Generations.** Each repair starts a *generation*, which the high bits of a decision's number hold. A receipt of an earlier one proves nothing ✓,
   and a snapshot from before a finished repair replaces no later one. A relay can therefore neither forge nor replay a reason to stop.
5. **Stage 1.** The leader refuses the other requests ✓, except [those of continuous relays](../docs/directory-repair-rules.md#continuous-relays), and merges the relays' snapshots ✓ and receipt pages ✓. Each part of a snapshot has its own order, and the higher value stays.
6. **Stage 2.** Mirror operations resume, so that relays can start and restore their stores. Each reports the routes of its accounts ✓ and of those that have left it ✓. The highest rank stays.
   It also reports its addresses, and each device list from which a revocation or a recovery has removed a device.
   A store that lacks the relay's receipt does not report.
7. **End.** Each stage waits for every admitted relay ✓ and every revoked one that has ever started ✓ or is revoked during the repair ✓, unless its takeover is complete. Stage 1 also waits for one relay that has kept its disk, because the backup may lack relays. The directory then raises all fence epochs ✓, because an aborted move
   leaves no route. A destination keeps such an import until its source answers ✓. As [after a takeover](../docs/takeover.md#rules), a relay gets no lease until it has compared its accounts with the directory. Exports start again, except a complete one whose exporter has left.
8. **Absent relays.** Stage 1 only records a `take-over`, because a later snapshot could outrank it. In stage 2 an exporter seals the relay's mirrors and reports the routes and device lists in their copy ✓.
   Every exporter records where the accounts went, and reports that to the next repair ✓.
9. **Returns.** A new mirror segment suspends a lease until its relay has compared its accounts ✓. Only the destination's route ends a fence without a read of the register ✓.
   A relay that the repair did not know reports when it starts, and nobody else's late route replaces one that a relay can serve ✓.

A decommissioned relay reports nothing. The profile and the exported key of an account hold its route, and `account recover` returns that to the directory.

A lost claim needs no repair: its relay repeats it, and the wait for the old home's lease starts again. If that relay vanishes first, the user must recover again.

A relay node keeps the evidence in the files `directory-receipt`, `directory-snapshots` and `relay-receipts` of its data directory, and an exporter in `exported-routes/`. It writes them within a second
of a new snapshot or of a decision about its own accounts, and otherwise once a minute and when it stops.

## Duration

With 200,000 accounts on four one-core relays, on a busy 32-core virtual machine, one repair took 6 s with a current store and one took 12 s with an empty store.
