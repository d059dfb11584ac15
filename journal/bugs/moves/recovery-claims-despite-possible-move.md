# A recovery claimed the account although a lossless move was possible

**Found by** the core tester (a model), as five cases. In each, the account ended with a new incarnation and without its unread mail.

| Case | Cause | Fix |
|---|---|---|
| After a drain that the device had not seen, the first chunk took 5 s on a busy link. | The library gave a renewing home 5 s, and the relay then called the copy idle, without the link's transit time. | A source that is not unreachable gets 30 s and the transit time. The library asks for an hour if that home answers. |
| The user repeated a command that had timed out, while its move was copying. | The home now answered, so the library sent a claim, which aborted the move. | If the profile's last recovery has tried a move for this version, the call repeats that move. |
| After a takeover, the user first ran another command. | That command's session stored the new home, so the hop no longer counted as unseen. | Every route that a drain or a takeover has committed is left by a move first. |
| The new home was down until after the claim was due. | Its own outage counted against the source. | Both the idle time and the extra hour count only while it serves. |
| The old home returned with one flipped bit, which it then repaired from its mirror. | It answered `Damaged` at the first failed read. That also cancelled a plain move. | It leaves the pull unanswered while it expects a repair. |

The last fix is at the source, because only the source knows of its other copies, and because it then also protects destinations of earlier releases.

**Cost.** A connected home that answers no pull delays a recovery by 30 s; a first version with 60 s exceeded the limit of an existing test. One that was down for the first command, and then answers
devices but withholds the account, delays it by up to an hour from the second. So does a home that a drain or takeover chose, also one that only
blocklists the destination, as the tester of the fix (a model) showed; that recovery took 2 s before. That wait has [since become 30 s](recovery-leaves-mail-behind.md).
A replicated relay never reports damage to a destination, so the move
waits for its operator, and a deferred recovery for its delay. That wait has [since got a limit](move-from-damaged-group.md).

**Tests.** `moves::connected_source_has_30_seconds_for_its_first_chunk` and `moves::destination_that_was_down_beyond_the_delay_tries_the_move_first`
in the simulator, and `disk_faults::move_waits_for_the_repair_of_a_flipped_bit_from_the_mirror`.
The scripts `move-recover-after-hop-discards-unread-mail`, `move-repeated-recover-aborts-lossless-move`,
`move-timed-out-recover-forgets-unseen-hop`, `move-late-destination-discards-unread-mail` and `move-repairable-damage-discards-unread-mail` cover the cases. No safety rule
changed: each fix only delays a claim or loses a message, which the model already allows.
