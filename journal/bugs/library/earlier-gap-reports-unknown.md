# An earlier gap gave a delivered message an `unknown` entry

**Found by** the tester of the clients' leads (a model), on a device that read a recovery's `reset` only after its home had dropped the outcome
of a later message.

**Cause.** A dropped outcome is stored as `unknown` until the history decides it. Each gap reported all failures without an entry, including those.
A message that was sealed again after a recovery also kept its old position, so that recovery's `reset` counted as a later gap.

**Fix.** A gap skips the provisional statuses. A message follows the `reset` of the incarnation in which it got its key.

**Test.** `outbox::tests::dropped_outcome_is_derived_although_an_earlier_gap_is_read_later`; `library-earlier-gap-reports-unknown`.
