# A history that had filled the disk could not be deleted

**Found by** the clients tester (a model), on a file system of 24 MiB.

**Cause.** The inbox wrote until the disk was full. A deletion overwrites each page through the write-ahead log, in one transaction, so it needed as much space as it deleted.

**Fix.** The inbox stores only as many entries as leave 1.5 MiB free. If the disk lacks three times the profile's size, `delete_history` deletes in parts that fit, and shrinks the file after each.

A reserve file was rejected. It would have to hold the largest batch, which is still in the log when the disk fills.

**Cost.** One `statvfs` for each batch and deletion. A deletion in parts that is killed has deleted only the oldest messages.

**Remains.** Another program, or the application's own `enqueue`, can use the reserve. Windows has none.

**Test.** `library-full-disk-blocks-deletion`.
