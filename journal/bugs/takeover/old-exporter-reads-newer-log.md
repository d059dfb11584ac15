# An exporter of an earlier release took over an upgraded relay

**Found by** the operator tester (a model).

**Symptom.** A mirror that ran 1b487a5 exported an upgraded relay under the old rules, and sent 3 of 6 accounts to a relay in its blocklist.

**Cause.** Only checkpoint parts carried the format version. Until the relay had sent one, an earlier release could decode its whole copy.

**Fix.** The first record of each writer starts with a marker of the format, which is an unknown operation to an earlier release. A copy without a current part always needs such a record. Sending a part at
each start would have left a gap until its upload.

**Cost.** The takeover waits until the exporter is upgraded or another is named. Builds of format 4 without the marker cannot read these records either.

**Tests.** `takeover-old-exporter-takes-over-upgraded-relay` and `format_marker_changes_no_row_and_a_newer_one_is_refused`.
