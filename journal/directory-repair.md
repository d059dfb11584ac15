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
