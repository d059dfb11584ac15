# A10: `send` exited with 1 for a saved message

**Found by.** The library tester (a model).

**Symptom.** With 100 to 150 KiB free, the command printed `pending` and then failed. A script that repeated it sent a duplicate.

**Cause.** Every user command returned the error of `Client::close`, whose work the next process repeats anyway.

**Fix.** `Invocation::finish` logs that error and keeps the command's result. With less space, a command still waits for its timeout without
naming the disk.

**Cost.** None.

**Test.** The script `library-full-disk-send-exits-with-error`.
