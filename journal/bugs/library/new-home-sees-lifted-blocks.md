# A new home sees which senders were once blocked

**Found by** a tester of the fixes (a model), by reading b56f065.

**Cause.** `Notice::Blocks` is not encrypted, like every notice. The former home knew these senders, and the new one otherwise learns only the current blocks.

**Fix.** Open, and none was built. Devices without the account key share no secret with which to hash the ids. An encrypted report needs the prekeys of devices that have not connected to the new home yet,
and a repair for when it is unreadable.

**Test.** `new_home_does_not_learn_of_a_lifted_block` is expected to fail.

Status: not reached
