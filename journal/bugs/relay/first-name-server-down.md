# H7: no node could dial a name while the first DNS server was down

**Found by.** The tester of public bug reports (a model).

**Symptom.** No message was sent for 60 s, and a restarted relay did not start, although the second server answered.

**Cause.** glibc asks the second server after 5 s, and a dial gave up its lookup at 5 s. Nothing was kept for the next attempt.

**Fix.** `Resolver` lets a lookup finish after its caller has gone, and keeps each name's last addresses. A caller gets those if the new
lookup takes over 250 ms, and otherwise waits up to 30 s. Callers with shorter timeouts of their own succeed at their next attempt. Devices
use it too.

**Cost.** After a change of address with a slow name server, one dial goes to the old address, where the pinned key fails.

**Test.** `next_attempt_gets_the_result_of_a_lookup_that_outlived_its_caller`, and the script `relay-first-name-server-down`.
