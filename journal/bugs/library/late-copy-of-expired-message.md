# A second device listed an expired message as delivered

**Found by.** The clients tester (a model).

**Symptom.** The copy of an expired message reached the laptop after 32 days. Its conversation said `delivered`, although its timeline had
the `expired` entry.

**Cause.** A failure that precedes its copy is forgotten after 30 days, and a dropped outcome without a failure was derived as delivered.

**Fix.** Forgetting a failure counts as a gap at its key, so the outcomes of copies up to that key are derived as unknown. The sending
device can still correct them.

**Cost.** Such a late copy of a delivered message can be `unknown`.

**Test.** The script `library-late-copy-of-expired-message-is-delivered`.
