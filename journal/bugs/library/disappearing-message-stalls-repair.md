# A disappearing message left its repair open

**Found by** the device test: `repair ends`, in 3 of 48 runs of seed 9498 at a load average of 110 to 360.

**Symptom.** A device could not decrypt a disappearing message and requested it. It then got neither the content nor a failure, until its next request a quarter of the delivery window later.

**Cause.** The deadline passed between the request and the sealing of the resend. The erasure dropped the resend silently. That suits a deletion, whose notice ends the repair, but an expiry has no notice.

**Fix.** The resend stays due. Without its content it is refused, as a request after the deadline already was, and both accounts get `not_stored`.

**Test.** `request_is_refused_if_its_message_disappears_before_the_resend`.
