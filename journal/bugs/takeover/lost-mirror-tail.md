# A lost mirror's recorded tail blocked a takeover

## Symptom

The core tester (a model) found it with `mirror.quorum = 2`. An unconfirmed commit had reached only the mirror that then vanished, and no declaration let the export continue.

## Cause

The recorded tail became the export's base despite the declaration, and nothing could change a stored base. The fix exposed a second mistake, by reading:
a lost mirror counted as a sealed, empty one at once. With `declare-lost --disk`, that alone could fix the base at the start of the segment.

## Fix

A lost mirror's tail is ignored, and it counts as sealed only after all others have answered. A new declaration clears the base and starts a new epoch, unless an account may have left.

Still open: after a directory repair, a stored base stays.

## Tests

`base_is_the_tail_of_the_mirror_that_is_not_lost` and `loss_of_a_mirror_clears_the_base_only_before_any_export`. The simulator's takeovers have no declarations of loss. Script: `takeover-lost-mirror-tail-blocks-takeover`.
