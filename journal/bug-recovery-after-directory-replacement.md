# An old export could not recover after the directory's nodes were replaced

**Found by** the operator tester (a model). `account recover --key-file` timed out with "the directory did not answer".

**Cause.** A client learned new directory addresses only from a login at its home, which was gone.

**Fix.** It also takes them from the destination of a recovery or move. The nodes are still pinned to the federation's key.

**Test.** `operator-recover-after-directory-replacement`.
