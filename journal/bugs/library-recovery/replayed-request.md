# A restored sender reported a message that its recipient had shown

**Found by** a reader of the project's records (a model). A sender answered a request, was restored to before the message, read the request again, and reported `not_stored`.

**Cause.** The restored profile has no record of the answer.

| Option | Result |
|---|---|
| Stay silent if the timeline has a later `resent` notice | Rejected. That notice does not prove that the resend was saved |
| Let the requester report each refusal | Rejected. A requester of 1b487a5, or a lost one, would report nothing |
| Offer the message if the timeline has that notice | Chosen. Every release confirms an offered message or asks again, and an unanswered offer is reported |

**Fix.** A request for an unknown message makes the inbox, or the scan, search the rest of the timeline for this device's `resent` notices. A message that they name gets a row
without content, like a deleted one, and is offered. A later request is refused and reported as before.

**Cost.** Such a request downloads the later entries a second time, once for each process. The report of an unsaved resend waits until the requester has read the offer.

**Remains.** A request that the restored profile reads from the archive of a former home is still reported at once.

**Test.** `client::restored_sender::replayed_request_is_reported_only_if_its_resend_was_not_saved`; `library-restored-sender-reports-shown-message`.
