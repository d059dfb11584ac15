# S18: vodozemac leaves keys in freed memory

**Found by** a reader of the project's records (a model). It is not fixed.

**Cause.** In version 0.11.1, each ratchet step derives the next root key and chain key into a heap block that is freed without being zeroed.

**Why it stays.** The registry that the project is built against has no version 0.11.2. A private copy of a cryptographic library would miss later fixes, and a library cannot
choose its program's allocator. The upgrade alone will not clear a client's memory: the stored form of a ratchet also passes through buffers of this library and of SQLite.

**Test.** `ratchet_step_leaves_no_root_key_in_freed_memory` finds the root key in a freed block, and is expected to fail.

Status: not reached
