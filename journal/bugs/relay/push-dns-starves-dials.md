# S8: a push host that did not resolve stopped all dials

**Found by.** The tester of public bug reports (a model).

**Symptom.** After 90 s the relay had 555 threads and could dial no peer.

**Cause.** `getaddrinfo` cannot be cancelled, so each timed-out wake-up kept a thread of Tokio's blocking pool.

**Fix.** A `Resolver` runs one lookup for each name, on at most 512 threads of its own. Push endpoints have a separate one.

**Cost.** One short-lived thread for each lookup.

**Test.** `silent_names_take_one_thread_each_and_do_not_block_a_known_name`, and the script `push-dns-starves-dials`.
