# A profile that was never restored withheld a queued message

**Found by** the second clients tester (a model), after 32 days without contact and a second login of one process.

**Cause.** The check for a restore compared the cursor from the profile's opening with the acknowledged position of the latest login, which the process itself had raised.

**Fix.** It reads the cursor after that login. If the inbox has caught up by then, the inbox has recorded that it was behind. There is no cost.

**Test.** `library-unrestored-outbox-withholds-message`.
