# S7: idle connections took the store's file descriptors

**Found by.** The tester of public bug reports (a model).

**Symptom.** With a low limit on open files, silent connections to the peer or metrics port made the next checkpoint fail, and the relay
exited.

**Cause.** The peer port allowed 1,024 handshakes at any limit, and the metrics port had no bound.

**Fix.** A node's listener runs at most a sixteenth of the limit as handshakes. The metrics port keeps 64 connections and closes the oldest,
so idle ones cannot block a health check either. A directory node gives devices
a quarter of the limit.

**Cost.** Below 16,384 files, fewer peers can connect at once.

**Test.** The script `relay-idle-connections-stop-storage`.
