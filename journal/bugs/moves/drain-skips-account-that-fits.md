# A drain skips an account that fits a small destination (open)

**Found by** the tester (a model) of the [fix that causes it](drain-refills-destination.md).

**Symptom.** An account of 114 MiB did not move to a relay with 221 MiB beyond its reserve, and the drain stalled. The copy would have needed 157 MiB. Nothing is lost; more space or another destination ends the stall.

**Cause.** The reservation counts the last 256 MiB twice, whatever the size of the write buffer.

**Why it stays.** Reserving only the estimate was built first, and let a drain fill the disk repeatedly, which stops the destination's own users.
A bound of two write buffers would still refuse this account, and the disk's reserve now also counts unflushed data.

**Test.** `offered_account_moves_if_it_fits_only_once` in the simulator, expected to fail.

Status: tried and not fixed
