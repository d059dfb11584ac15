# H23: an exporter without a quorum was never replaced

**Found by** the consensus tester (a model). A replicated exporter lost two of three nodes, and the takeover stayed in `exporting`.

**Cause.** The last follower's renewals counted as those of a running exporter.

**Fix.** Exporters are chosen and replaced by the proof of service of [L2](../moves/recovery-from-stalled-home.md).

**Cost.** A failover before the seal can now replace the exporter, which repeats its first steps.

**Test.** `exporter_of_which_only_a_follower_renews_is_replaced` in `vireo-directory-core`.
`takeover-exporter-without-quorum` first still failed: its home often chooses two nodes of the group as its mirrors, so no replacement exists.
Since `takeovers` names a stopped exporter, it passed 4 of 4 runs, one by a replacement and three by that reason.
