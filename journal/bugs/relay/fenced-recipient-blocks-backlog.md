# Flows to one fenced account delayed the other backlog to its relay

**Found by** the core tester (a model).

**Symptom.** 6,400 flows addressed an account that stayed fenced during a directory outage. A message to another account of that relay took 133 s.

**Cause.** A backlog flow stayed in memory for 64 `Moving` answers, about a minute, and the scan of the peer's queue waited for free entries.

**Fix.** While a scan waits for entries, a backlog flow leaves after its third transient refusal.

**Cost.** Such a flow is retried by the next scan, up to 10 s later, instead of within a second.

**Test.** `transmission::flows_to_moving_accounts_do_not_block_the_scan_of_their_peer` in the simulator.

The script's set-up depends on a move being fenced at the moment of the outage, and found none in one of six runs. It is then repeated.
