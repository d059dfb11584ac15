# A group's only voter was told to erase its disk after a change of its address

**Found by** a tester (a model), as a lead from reading.

**Cause.** The error offered one remedy for every member: erase the data directory and join again. The only voter has no group to join, and holds the only copy.

**Fix.** The error limits that remedy to a group whose other voters have a quorum, and names the forced bootstrap.

**Test.** `only_voter_changes_its_address_through_a_forced_bootstrap` follows that advice, and reads every row back.
