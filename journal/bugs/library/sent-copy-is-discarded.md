# A sent copy that does not fit its timeline was `unknown`

**Found by** the author (a model) of the list of promises.

**Symptom.** Once unread entries fill half of an account's timeline, its home discards further sent copies. They have the status `unknown`, which P1 reserves for a lost relay or a recovery. The message itself is delivered.

**Cause.** An account that only sends never reads its copies, and they must not crowd out real messages.

**Attempt.** I removed the discard. The expected failure then passed, but in the simulator two further copies filled the timeline, and the next stayed `pending`.
So would the flow's device notices and, beyond the reserve, other senders' messages. That stops an account that only sends, so I undid it.

**Fix.** The copy is still discarded, but expires with the new reason `timeline_full`. That was first [rejected](discarded-copy-counts-as-delivered.md), because released clients cannot decode it; protocol version 3 still gets `unknown`.

**Test.** `sent_copy_without_space_is_delivered_or_expired` in the simulator.
