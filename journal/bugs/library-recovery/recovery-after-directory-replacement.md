# An old export could not recover after the directory's nodes were replaced

**Found by** the operator tester (a model). `account recover --key-file` timed out with "the directory did not answer".

**Cause.** A client learned new directory addresses only from a login at its home, which was gone.

**Fix.** It also takes them from the destination of a recovery or move. The nodes are still pinned to the federation's key.

The same tester then showed that a device which stayed connected during the replacement never learned the new nodes, and could not follow a takeover. When a directory node is
removed, a relay now closes its sessions, 500 each second, so that each device gets a new hello. Polling was rejected: it costs all the time, and would not help released clients.

**Test.** `library-recover-after-directory-replacement` and `library-connected-device-misses-directory-nodes`.
