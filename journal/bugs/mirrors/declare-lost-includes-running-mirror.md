# `admin mirror declare-lost` also declared a running mirror lost

**Found by** a tester (a model) of the [wait for skipped mirrors](../directory-repair/unlisted-mirror-after-skip.md).

**Symptom.** An erased relay waited for a skipped relay. The command listed that one and the relay's running mirror, whose last commits the start would then ignore.

**Cause.** Each attempt to start marked the last segment's mirrors as awaited, before any had failed to answer, and a later wait for another mirror kept the mark.

**Fix.** A mirror is awaited only once the start has reported a wait for it, or restores from it. A wait for another mirror replaces that set.

**Cost.** For a silent mirror, the command is refused during the first 2 s of a start. It still covers the source of a running restore, which may never finish; the receipt check refuses that declaration if it would lose a recorded commit.

**Test.** `skipped_relays::declared_loss_of_a_skipped_mirror_omits_the_running_mirror`.
