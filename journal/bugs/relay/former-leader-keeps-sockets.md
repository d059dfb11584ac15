# H27: a former leader kept sockets without a login, and refused their requests for ever

**Found by** an independent check of the last release.

**Symptom.** A client that retried a registration, move or recovery on its open WebSocket never finished after a failover. The library had
been taught to reconnect, but other clients had not.

**Cause.** The end of a term closes the registered sessions, and a session is registered by its login.

**Fix.** A node that is not the leader answers any request on such a socket with `Closing`. Registering every socket would also close the
idle ones, but would add a shared table for sockets that do no harm.

**Cost.** One read lock for each request without a login.

**Test.** `replication::former_leader_closes_a_socket_without_a_login`.
