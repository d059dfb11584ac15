# A directory restore forgot the relays' receipts

## Symptom

The directory tester (a model) found it. After a restore, a stopped relay served from an empty or old disk, and its newest disk never started again.
`admin mirror declare-lost` likewise accepted a backup that lacked a delivered message.

## Cause

No evidence contained the receipts. A relay also sent its one report of routes before any check of its store, so an empty disk could use it up.

## Fix

Each relay reads a page with its own receipt and those of the next 16 relays once a second, keeps it, and returns it in stage 1. The highest index
of a boot that is not withdrawn stays. A changed receipt now counts as a decision, so that copies of whole disks which lack only receipts start a
repair too. A relay checks its store against its receipt before it reports routes.

Receipts in the snapshots were rejected by calculation: 400 busy relays would exchange 160,000 snapshots a second. Only those of boots and graceful
stops, as suggested, would not cover a crash. The directory signs the page, because a stolen relay key could otherwise block the export of
its revoked relay with an invented receipt.

Cost: one request with an answer of about 2 KiB for each relay node and second, unless the federation is idle.

Still open: a copy whose history lacks the boot of the evidence withdraws none of its own boots.

## Tests

`restored_state::empty_store_is_refused_and_does_not_replace_the_report_of_the_newest`, a unit test of the merge, and the simulator's condition
`ReportReceipts`. Scripts: `lease-restore-forgets-receipt`, also with `--old-disk`, and `directory-declare-lost-after-directory-restore`.
