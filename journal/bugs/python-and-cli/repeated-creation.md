# An interrupted `account create` could not be repeated

**Found by** the clients tester (a model), with a kill while the command published its prekeys. The repetition failed with `account_exists`.

**Cause.** The stored location marks a profile as complete, and precedes that upload.

**Fix.** The same transaction marks the creation as unfinished. The mark permits a repetition for the same account, and is removed when the call returns or the
profile is opened. Imports and recoveries from a key use it too. A link does not, because its approval can be read only once; that profile is usable as it is.

**Test.** `client::interruptions::creation_that_fails_while_it_publishes_prekeys_can_be_repeated`; `library-interrupted-create-cannot-be-repeated`.
