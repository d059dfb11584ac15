# A retry after the probe was refused as unsaved

**Found by** a tester (a model) of [an earlier fix](recovered-sender-false-delivery.md).

**Symptom.** A recovered sender repeated three delivered envelopes, and got `key_out_of_order`, which means that they were never saved.

**Cause.** The probe restored `last_key`, and the ordinary check of the order then applied.

**Fix.** Such keys get `key_too_old`. [A bound on earlier keys](recovered-sender-retries.md) covers the other cases.

**Cost.** A library of 1b487a5 reports such a message as `unknown`.

**Test.** `relay-recovered-sender-retry-is-refused`.
