# Deciding while the directory may lack decisions

**Problem.** After a restart of all nodes, the directory waited for the receipts of a majority of the relays. With two of four relays down, an account that was
fenced between the other two got no mail for as long as the test ran (75 s), against the 60 s of promise 5. Leases were not renewed either, so all relays would have stopped 24 h later.

| Option | Result |
|---|---|
| Drop the wait | Old disks decide, which is the bug that the wait had fixed. |
| Trust each node's restart record | Covers a restart of the processes, but not a reboot, which is the likely way for all nodes to stop. |
| Let the source end its fence without the directory | Two homes if the commit was stored and its answer lost (`unfence-on-timeout`). |
| Decide only what no missing relay can know more about | Chosen |

**The rule.** A lost decision about an account is a recovery, a takeover or a move. A valid lease excludes the first, a commit the second, and the receipts of both homes the third.
The directory cannot check the first two: it has no clock that spans its reboot, and no access to the mirrors. So the relay states them in `ExtendLease`, after it has seen a receipt of the new term.
The order matters: a statement that was made before the term began could have been overtaken by the lost history.

`AbortMove` does not name the destination, and the directory never learns it before the commit. The source therefore repeats a refused abort as `AbortMoveTo`.
The destination is in the source's memory only, so a source that has restarted waits for the majority as before.

**Found while writing it.** Extensions count as renewals. The directory would have marked the missing relays as silent after 30 s, and its next restart would have accepted a majority of the others.
The witnesses now stay fixed while decisions are suspended.

**What it gives up.** Two starts from the same disks no longer share a witness if the first never got its majority. The second can then miss a move until either home reaches it.
No design can avoid that: promise 5 requires the first start to decide with two relays, and nobody else knows what it decided.

**Checks.** `vireo-sim directory-repairs` restarts from current and old disks, with five mutants. `directory-restart-blocks-moves` runs the case on real processes.

## During a repair

A repair waited for every relay, and refused everything meanwhile. The same continuity applies, but decisions are known to be lost, so a receipt proves nothing. Two things replace it.
The relay reports its routes in the first stage already. And the registers show, without storing it, the epoch with which the repair will void all earlier releases. Storing it early was
rejected: a raised epoch would outrank a takeover in a snapshot that arrives later.

The first run on real processes still registered nobody: an invite-only relay looked the account up first, to spare it the invite, and that lookup waits. It now redeems the invite without it.

| Option for `--skip-missing` | Result |
|---|---|
| Skip automatically | Makes its risks, such as an erased relay that starts without its missing mirror, the default. Rejected. |
| Remove it | A relay that loses its lease or its mirror during a repair needs the first stage to end, and so does the takeover of the missing relay itself. Without a skip, one absent operator would block both for good. |
| Keep it as the last resort | Chosen at first, and [removed later](directory-absent-relays.md). Removing it needs starts, switches and takeovers during the first stage, and those need most of the holds that skipping has. |

A standby move is refused in both states, by voiding its release, because a dishonest former home can hold a standby route that the user never used.

## The conditions in full

An account leaves its home in three ways. A recovery that the home has not acknowledged needs the end of its lease. A takeover seals its mirrors. A move commits only at the request of
the relay that holds the release. So a directory that may lack decisions, during a repair or [after a restart](../docs/directory.md#after-a-restart-of-all-nodes), can still do this, from 3 s after its election:

| Decision | Condition |
|---|---|
| Extend a lease | The relay has got a receipt of the current term, has then committed ✓, and has then found its lease valid ✓. It is admitted and not taken over. |
| Read a register, or commit a move that the user has requested ✓ | The caller and the home ✓ are *continuous*. Each has extended its lease, and has renewed it in its own leadership term before, so that its receipt covers every answer that it has got. During a repair, each has reported its routes instead ✓, which it does 4 s after its snapshots. |
| Register an account | The caller is continuous, and the device states that its key signs no other first route ✓, as every registration on a WebSocket of protocol version 4 does. |
| Abort a move | The destination is continuous too ✓. During a repair, the registers already show the epoch that voids earlier releases, and a fence from before it ends once its destination is continuous ✓. |

No account is reported as unregistered meanwhile, and no drain, takeover or recovery proceeds. A relay of release ae6e30d is never continuous. A fence waits if its home has restarted since it began.
