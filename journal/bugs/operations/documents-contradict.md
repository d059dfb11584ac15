# O13: the documents contradicted each other

**Found by.** The author of the list of promises (a model).

**Symptom.** Sixteen pairs of statements disagreed.

**Cause.** Summaries had not followed later changes.

**Fix.** Eight are corrected by the code: a mirror on a directory node during an outage, mixed releases in a group, cold reads, the rank of
a `moved` route, a start from a backup, clocks and leases, the erasure of deleted messages, and flipped bits.

In the other eight, the stronger promise stands:

| Promise | Result |
|---|---|
| A saved message is on two machines | A store without a mirror no longer serves. A mirror on the relay's machine is a known issue: refusing it would stop every federation on one machine |
| `unknown` needs a lost relay or a recovery | A [discarded sent copy](../library/sent-copy-is-discarded.md) is a known issue. The library's other cases are messages whose save was never confirmed |
| A former home never serves the account | It holds; the library's page meant a dishonest one, and now says so |
| `recover` loses nothing in a takeover | The unread messages of a recovery with `--key-file` are a known issue |
| Each single-node relay is taken over | It holds since [fallback exporters](../takeover/mirror-that-cannot-export.md) |
| Each message is shown once or reported, also from a restored outbox | The cases are known issues. A recipient forgets a message id after a year, because its profile would otherwise grow without limit |
| A mirror cannot read its copy | A directory node cannot any more. An exporter must read the store, and is usually the mirror; that is a known issue |
| When a claim on a vanished home commits | Both pages now state the rule of `compute_claim_delay` |

**Cost.** None.

**Test.** `saved_message_is_on_two_machines`, `message_of_an_outbox_that_is_restored_after_a_year_is_shown_once` and
`mirror_cannot_read_its_copy_in_a_takeover` are expected to fail.
