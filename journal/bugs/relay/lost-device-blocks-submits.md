# H24: a lost device made the home refuse an account's submits

**Found by** the core tester (a model).

**Symptom.** With a timeline full of expiry reports, each submit got `quota_exceeded`, although the active device had acknowledged all of them.

**Cause.** The submit's check trimmed only what *every* device had acknowledged. A delivery evicts what *any* has.

**Fix.** The submit calls the same `reclaim_timeline_quota`, and is refused only if the timeline is still too large.

**Cost.** A lagging device can miss entries of a full timeline after a submit, as it already could after a delivery.

**Test.** `accounts::submit_needs_the_acknowledgement_of_only_one_device` in the simulator.
