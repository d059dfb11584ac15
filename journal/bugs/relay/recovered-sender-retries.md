# A recovered sender's retry of a delivered message was refused as unsaved, or expired

**Found by** two testers (models) of the [probe](recovered-sender-false-delivery.md).

**Symptom.** After a recovery, an API client repeated a key that was in the recipient's timeline. It got `key_out_of_order` if the flow had saved a newer message.
It got `expired` if the key was overdue, or became so while the recipient's home was unreachable. Both answers invite a duplicate.

**Cause.** The home took the lack of a key record as proof that the key was never saved or transmitted. Its only trace of the earlier
incarnation was a restored `last_key`, which the next message replaced.

**Fix.** A recovery stores a bound on the keys of earlier incarnations: its own time plus three clock skews. Up to it, an overdue or out-of-order key gets `key_too_old`, and
an unprobed one stays `overdue` until the probe is answered. The bound is a cursor under a key that no device can have, so earlier releases carry it through a move.
The home also confirms no `Retire` before the key is overdue by its own clock, or the probe could find no record.

Resolving unprobed keys as `unknown` was suggested. Waiting gives the exact answer for new messages, and needs no weaker checker.

The first version also answered the library's restore check, a submit that can never be saved, with `key_too_old`, so a restored profile went undetected. The tester of
the fix (a model) found that by reading. Such a submit now ignores the bound. The same tester showed that the key still expired if the recipient was recovered
after its deadline; it now becomes `unknown`. The history check found that a key which was refused as too old had the status `unknown`; both requests now agree.

**Cost.** For 15 minutes after a recovery, a key that really is out of order gets `key_too_old` too. An account that an earlier release has recovered has only the bound that its probes report.

**Tests.** The `retry` tests of `recovered_senders` in the simulator. `relay-recovered-sender-retry-after-new-message` and the testers' other scripts pass.

**Not fixed.** `core-probe-waits-for-old-relay-clock`. A released relay with an untrusted clock would answer a `Deliver` with an impossible `previous_key`, which could serve as the
probe. But it would not store the sender's rank, so a delayed delivery of the former home could raise the watermark after the answer. The stall is safer.

Status: not reached
