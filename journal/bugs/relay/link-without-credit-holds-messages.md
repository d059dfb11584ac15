# H5: messages stayed queued for a former home whose link had no credit

**Found by** the core tester (a model).

**Symptom.** The recipient left a relay that the sender's operator had paused, or whose disk hung with a full window. The flow's messages
stayed `pending`, although the sender's home had the new route.

**Cause.** Only a flow's turn compared its destination with the route, and a link that is up gives turns only while it has credit.

**Fix.** After a second without credit, `sender/route_check.rs` reads the peer's queue on disk, a page at a time, and redirects the flows
whose route has changed. Treating the link as unreachable looked smaller, but that path discards a flow's record of its messages in
flight, so a slow link would retransmit them. Checking only the loaded flows would miss those beyond the memory window.

**Cost.** One scan of 128 queue rows each second for each such peer and partition, and at most ten a second in a partition.

**Tests.** `transmission::flow_without_credit_follows_a_move` and `..._a_recovery` in the simulator.
