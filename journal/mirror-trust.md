# What a mirror and an exporter trust

A review with a custom client showed that one admitted key could fill every mirror, delete its own copy after a revocation, and
make a relay that had blocked it load a record of 600 MiB (1,759 MiB of memory).

| Problem | Built | Rejected, and why |
|---|---|---|
| The exporter | The mirror sends its consent; a recorded tail counts as one | Assigning first and letting the exporter decline: each assignment raises the epochs, and an older exporter would not decline |
| Revocation | The register poll closes connections, and a connection waits 400 ms for a read | Requiring the directory for each connection stops reconnections during its outage |
| Shares | A reservation for doubling, with precedence for smaller sources | An equal split gives a directory node's only relay 4 MiB. Without the precedence, a unit test showed a newcomer doubling its way through another's reservation |
| Unregistered segments | A limit on the epoch's lead; an empty one takes no slot without a connection | Expiry by time. Any deletion before the register decides is the bug that lost an intact copy |
| Record size | 64 MiB, on the exporter only | A limit on the mirror or in a restore would stop an honest relay for good, or make its data unreadable |
| Repeated takeovers | Invite-only destinations ask the directory | A refusal at the directory would also strand accounts that open relays accept |
| Same machine | Machine id and boot id, hashed for each pair of nodes | The machine id alone: clones of one image share it, and containers lack it. A default `failure_domain`: it forbids, so one machine could not run a federation |

With two mirrors and one peer, the first version stayed on two directory nodes. One peer is now preferred: it keeps a complete copy when the other
fails, allows a takeover, and saves during a directory outage.
