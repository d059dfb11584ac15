# One upload for many recipients

**Problem.** A message of 1 KB to 1,000 members cost 1 MB from the device, 1.6 MB to peers and 2 MB of log.

## The request

| Option | Result |
|---|---|
| A message with many recipients as a new kind of row, with its own rules | Rejected. Order, expiry, moves and recovery would each be written twice, and `ae6e30d` could receive none of it. |
| The API layer expands the request into single submits | Rejected. The partition would not know that they share a body. |
| All copies are saved, or none | Rejected. One key that is out of order would refuse the rest, and a request that an old home had saved in part could never complete. |
| **A short form of ordinary submits, with a result for each** | Built. One function applies the rules to a single submit and to a copy. |

The session keeps one window entry for each copy. Once one has a final result, the others are repeated alone, because repeating the request could save a copy that was reported as refused.

### Copies for each signature

A further copy on a link needs its recipient, its proof, its tag, and perhaps its signature. Computed for 1,000 copies:

| Block | Signatures in the upload | Worst further copy, bytes |
|---|---|---|
| 128, as for a burst | 0.5 KB | 363 |
| **32** | 2 KB | 299 |
| 16 | 4 KB | 267 |

With 32, the home's check costs a thirty-second of a signature for each copy, so the request has no tag for it. The upload is 56,753 bytes for a body of 600, with tags.
An `after` for each copy would add 16 KB to a pipelined message, so consecutive ones are sent as their first.

## The store

The body is one row, under the key of the first copy that this request has saved. The request's own first key would not do: a request whose first copy conflicts could then
replace the body of an earlier one. A second row counts the unresolved copies, so that a verdict does not rewrite the body.

A first version ignored an unreadable count. The simulator's transient damage then leaked the body in 5 of 4,000 seeds. It now fails the handler, like any row.

A move exports whole envelopes. That needs no new kind of row and no form for version 3; the quota counts whole envelopes anyway. The next home does not share the bodies.

## The link

A frame for the body, and a slot that each `Deliver` names, would need the core to know what each connection has carried. Instead the link sends a copy as its difference from the last copy
of the same submit, which also shares the upper part of the proof. A further copy takes 138 bytes if the link carries every copy, 237 if it carries each ninth, and 299 if it carries each 400th.

## Checks

The simulator's devices send copies in half of the seeds, and the model searches two copies with a move, a tick or a crash. Two mutants are caught: deleting the body before
its last copy is resolved, and exporting only a copy's part.

## Cost

`vireo-compare` on a quiet machine with 32 cores, 6 s each, alternately, with mirrors. The copies are those of groups of 200, and differ in 16 of 700 bytes.

| | Messages/s | CPU-µs for each |
|---|---|---|
| `ae6e30d`, one to one | 40,845, 38,437, 39,937 | 163, 174, 166 |
| This change, one to one; one run | 61,467 | 79 |
| This change, copies | 74,004, 72,546, 71,841 | 61.5, 61.5, 63.0 |

So a copy costs 0.37 of a message of `ae6e30d`, against an aim of a third. Without mirrors it is 49 to 54 µs against 139 to 146.

The upload was the smaller part of the cost. In a profile on a loaded machine, the senders' event loops took 36% and the recipients' 34%, of which a quarter was writes to the devices' sockets.
Checkpoints took 9%, and logs and mirrors 19%. No function but `memmove` exceeded 3%. Each copy still writes a key record twice, its flow row three times, an outbox row and a queue row, and
its whole envelope at the recipient. To halve that, the copies that are resolved within a commit or two would have to share one row.

## The active group

One run of `limits/active_group.toml` on `c655a860` has a p99 of 240 ms at 5 messages/s and 159 ms at 20, against 100. One with profile-guided optimization, on `1da456f7`, had 108 and 86.
Over the whole run, the tail is in the 2-core relay's queue of deliveries: a p99 of 143 ms, against 32 ms in their handlers and 22 ms in their commit. All relays together used 1.8 cores.
The cause of the increase is not known, and no other design was tried.
