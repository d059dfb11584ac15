# H19: while a relay reached no mirror, logins hung and each kept its socket

**Found by** a stress test of the mirrors.

**Symptom.** The relay gained about 70 sockets a second, up to its connection or memory limit.

**Cause.** A login's answer waits for earlier commits, and the connection is not read until then. So the relay never noticed that the device had left.

**Fix.** A login is refused with `unavailable` after 10 s, the library's own timeout, and the connection is read again. In the workload
`stall_connection_leak` that bounded the sockets, but memory still grew from 77 to 151 MB in 140 s, because each abandoned request stayed in its
partition. A relay that has completed no commit for 10 s therefore refuses all account requests at once, with that cause.
In one run the workload then passed, with 86 MB during the stall and a peak of 140 MiB of resident memory when all devices returned.

**Cost.** A client with a longer timeout must repeat its login.

**Limit.** A read that arrives in the first 10 s of a stall still waits, until the client's timeout.

**Test.** `mirrors::switching::login_is_refused_while_the_relay_reaches_no_mirror`.
