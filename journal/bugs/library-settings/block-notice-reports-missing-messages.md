# A restore after a block reports sent messages as missing

**Found by** the tester of the later library fixes (a model), as a regression of 8619c89.

**Symptom.** An only device of a recovered account is backed up, blocks a contact and is restored. It gets `sent_messages_missing`, although the account has sent no message.

**Cause.** The device now sends itself a notice for each change of a block. That raises the home's highest key, which the gap check takes for a forgotten message.

The change stays, because it keeps a restore from losing a block, and the entry only says that messages may be missing.

**Left to try.** Let the gap check skip the keys of the device's own notices in the timeline.

**Test.** `library-block-notice-reports-missing-messages` is expected to fail.

Status: not reached
