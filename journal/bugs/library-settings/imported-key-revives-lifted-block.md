# An imported key revived a lifted block

**Found by** the clients tester (a model).

**Symptom.** The phone blocks a contact and exports the key. The laptop lifts the block and recovers the account, and a tablet imports the key. When the phone connects, it blocks the contact again.

**Cause.** The tablet reported the export's blocks, which have no time and so outranked the lifting.

**Fix.** A profile that has never fetched the settings reports only the blocks that it has made itself.

**Cost.** None.

**Test.** `client::block_history::imported_key_revives_no_lifted_block`.
