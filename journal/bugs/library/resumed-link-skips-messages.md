# A linked device skipped the messages that arrived during its approval

**Found by.** The clients tester (a model).

**Symptom.** `device approve` was killed after the home had listed the laptop. The phone read a message and then finished the link. The
laptop had neither that message nor an entry for a gap.

**Cause.** The new device starts at the approver's cursor, which was taken after the listing. Every approval had this window for one round
trip.

**Fix.** The approver saves its state before it asks the home to list the device, and sends that state. A repeated approval keeps it only if
the device is listed, so a failed attempt reveals no history. Pausing the inbox instead would have blocked it after each interrupted
approval.

**Cost.** The profile keeps a copy of its sessions until the approval ends, or for about 15 minutes.

**Test.** The script `library-resumed-link-skips-messages`.

**Regression.** The tester of this fix (a model) got a false `dropped` entry in 10 of 24 links to a busy account: the home hides what the approver
acknowledges before the listing. The new device now starts at its first readable entry (`library-linked-device-reports-false-gap`).
