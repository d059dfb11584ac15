# A node with a wrong relay key was advised to run `replication enable`

**Found by** a tester (a model), as a lead.

**Symptom.** An empty node of a running group logged that no peer has a leader, and named `replication enable`.

**Cause.** A handshake that failed because of the peer's key looked like a stopped peer. By reading, a relay could also be told to copy a `.members.key` file, which only directory nodes have.

**Fix.** That failure has its own error, and the only advice is then to check `key_file` and the peer's address. Only a directory node names the member key.

**Cost.** None.

**Test.** `replication::node_with_another_relay_key_is_told_to_check_its_key_file`.
