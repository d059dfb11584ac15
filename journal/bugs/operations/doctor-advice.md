# O8: `doctor` gave wrong advice, and releases shared one version

**Found by.** An operator tester (a model).

**Symptom.** The mirror was rated OK while the configured standalone mirror was down. A relay whose mirror was full was told to allow
outgoing connections. `--version` printed 0.1.0 for three incompatible releases.

**Cause.** The check ignored the configuration, and tested for a stall before a full mirror. The version was never raised.

**Fix.** An unused standalone mirror is a warning, a full mirror comes first, and the general advice names each possible cause. The version
is 0.2.0.

**Cost.** None.

**Test.** `advice_names_an_unused_standalone_mirror_and_a_full_one`, and the script `operator-version-is-ambiguous`.
