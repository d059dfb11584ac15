# An unchecked copy replaced a damaged one

**Found by** a developer (a model), as one failure of `periodic_checks_find_a_truncated_or_forged_copy_and_replace_it` on a busy machine.

**Symptom.** The relay had found a forgery, switched, and reported `protected`. Its restore then met forged records on both the current and the former mirror.

**Cause.** From reading, because the log of that run no longer showed the switch: a check ends at the first damaged segment. The mirror's other segments, and the copy on a former mirror that
catches up, still counted as intact until the next check, a day later by default.

**Fix.** After any damage, a segment from before it completes a copy only once the relay has read it back.

**Cost.** One read of the older data on each mirror that still has some.
