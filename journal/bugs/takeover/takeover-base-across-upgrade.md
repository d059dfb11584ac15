# A declared loss could clear the base of a takeover that spans the upgrade

A reader of the fixes (a model) found it. `declare-lost --mirror` clears the base while `remaining_count` is absent, which means that no account has left.
The last release also cleared that count at each change of exporter. Accounts could then have left from two different bases.

The first term on a store of an earlier release now marks each takeover that has a base, as a repair does, and the base stays.

Test: `loss_of_a_mirror_keeps_a_base_that_an_earlier_release_has_stored`. It was not shown on processes.
