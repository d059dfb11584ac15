# A retry for some of the recipients sent a message twice

**Found by.** The clients tester (a model).

**Symptom.** `send BOB TEXT --also-to CAROL --key K` timed out for Carol, and `send CAROL TEXT --key K` then gave her a second copy.

**Cause.** The key was stored as `K`, `K/RECIPIENT` or `K/RECIPIENT/0`, depending on the call.

**Fix.** A new key is also looked up in its other two forms, and a row with the same recipient and content is the original. One stored form
for all calls was rejected: earlier profiles hold all three, and message ids derive from them. A restored profile that lacks the first row
therefore still needs the same call.

**Cost.** Three more index lookups for each new idempotency key.

**Test.** The script `library-key-repeats-with-other-recipients`.
