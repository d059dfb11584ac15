# L15: a witnessed rollback could go undetected

**Found by** the reviewers of earlier issues and records (models), by reading. A CI run of unreleased work had also failed
`rollback::device_exposes_the_loss_of_the_last_commit_on_a_relay_and_its_mirror`.

## The CI failure had another cause

My first guesses, from reading, were a hang during the exit and a device that never reconnects. Both were wrong. I built the unreleased work with
extra log lines and ran the test on a busy machine: 15 of 27 runs failed. In all 15 the device presented its receipt, and the restarted relay *contained* it.

That work kept the payload of the last commit in a "restart record" on a memory file system, and `complete_log` replayed it at the next start. The test
reverts only the data directories. So when the message's commit was the only one after the snapshot, nothing was lost and the relay rightly kept
serving. This also explains the line "the relay is copying its store" in the CI log: the replayed commit was on no mirror. I did not run a control
with the record deleted. 1b487a5 has no restart record, so it does not have this cause. The test is unchanged.

## The real gaps

| Gap | Fix |
|---|---|
| A peer stopped dialing once a connection opened, and replaced its receipt with the rolled-back relay's new one. | It presents the old receipt, and dials, until a `Pong` follows it. |
| A device's receipt was checked in a task beside its pipelined login, or refused by the rate limit. The login then replaced the receipt. | The check precedes the next frame, and a refusal closes the connection. |
| The evidence waited in a queue of the term, and the relay served until it was committed. The end of the term dropped it. | It stays in the process, and makes the lease invalid at once. |
| A new leader's partitions could commit before its history had started. | The partitions get the term from the lease, after the history. |

**Cost.** A former leader that is shown its successor's receipt is not ready until it has caught up. A peer that closes each connection before its
first `Pong` is dialed four times a second, for up to 24 h after its last message.

**Tests.** `receipt_is_presented_on_each_connection_until_the_peer_has_checked_it` and `rollback::exposed_relay_accepts_no_login_while_it_commits_the_evidence`.
An older link test asserted that the dials end without a `Pong`, which is the bug; it now receives one first. The last gap is a race of
microseconds between two tasks, and has no test.
