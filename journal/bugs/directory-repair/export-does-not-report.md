# A takeover did not end the wait for a skipped relay

**Found by** the repair simulator, with seed 1108. It was not shown on processes.

**Symptom.** A skipped relay ended its return, and vanished before it had sent its report. The fences and returns that waited for it continued to wait after its takeover.

**Cause.** The directory recorded an exporter's report only for a relay that had not returned since the repair.

**Fix.** It records that for every relay whose report is missing.

**Cost.** That relay's next return can wait for other skipped relays.

**Test.** `export_reports_for_a_skipped_relay_that_has_returned_without_its_report`.
