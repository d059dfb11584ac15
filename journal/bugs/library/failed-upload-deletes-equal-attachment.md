# A failed upload deletes the attachment of another call

**Found by** a reader of the code (a model).

**Cause.** Two uploads of equal content share an id, so that the second resumes the first. One that failed asked whether the upload was complete, and then deleted it.
The other could complete it between the two requests.

**Fix.** `Abort` lets the home decide both in one step.

**Test.** `failed_upload_keeps_an_attachment_that_is_completed_at_any_of_its_suspension_points` suspends the failing call after each of its polls in turn, and
runs the other meanwhile. It fails with the two requests.
