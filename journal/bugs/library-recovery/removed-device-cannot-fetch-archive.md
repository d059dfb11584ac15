# A replaced device could not read its archive

**Found by** the clients tester (a model). After `account recover --key-file`, only the replaced device can decrypt the unread messages, and its `timeline --former-home` failed with `unauthorized`.

**Cause.** `fetch_archive` asked the current home for the incarnation, and the command then read the current timeline.

**Fix.** A refused device asks the directory instead, and stores the entries at their old positions. The command prints what is stored. A former home that knows of the removal still refuses it.

**Cost.** None.

**Test.** `library-revoked-device-cannot-fetch-archive`.
