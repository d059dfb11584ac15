# A repair repeated a takeover, and the older copy won

## Symptom

The consensus, operator and directory testers (models) found it. A takeover completed after the directory's backup, and its destination was
skipped or revoked during the repair. The account then lost every message since the takeover, although the senders saw `delivered`.

## Cause

Only the destination knows a takeover's route. The end of a repair restarted the export, which moved the old copy under the same rank. The
destination's late report tied, and lost.

## Fix

The export of a relay that has not served since a repair waits until every other relay's routes are reported. A relay's exporter can report for it,
so two takeovers do not wait for each other. The directory enforces the wait, also for exporters of the last release.

The testers suggested leaving a complete takeover complete. That was rejected by reasoning: it does not cover an unfinished export, and it strands an
account whose destination had not learned of the commit, because the repair voids that import. An override by `take-over` was rejected too, since an
operator also runs that command to replace an exporter.

Cost: such a takeover waits for a skipped relay until that starts, is taken over or is declared lost, and its exporter restores the store twice.
If the destination is declared lost, the older copy is the only one, and is exported.

## Tests

`restored_state::repeated_export_waits_for_the_skipped_destination`. The simulator has a second walk for each repair seed, with a stopped destination,
and finds a violation without `HoldExports`. Scripts: `directory-repair-exports-account-twice`, `directory-repair-repeats-takeover` and
`directory-repair-discards-revoked-home`, also with `--stopped`.
