# O6: `/readyz` and `status` were wrong

**Found by** the operator tester and the directory tester (models).

| Symptom | Cause | Fix |
|---|---|---|
| A relay with a wrong clock refused every device, but was ready. | Readiness had its own list of conditions. | It calls the check that admits a device. |
| A leader that was elected during a directory outage served, but was not ready. | Only the node's own publication of the descriptor counted. | A cached descriptor that lists the node counts too. |
| A starting relay showed "Accounts 0". | An unsampled gauge | The count is `unknown`, or `null` in JSON. |
| `status` said `serving` while a nearly full disk refused every message. | The text ignored `has_disk_space`. | It names the refusal. |

`/readyz` still answers 200 with a nearly full disk. The relay serves reads and deletions then, and a load balancer that dropped it would keep its users from freeing the space.

**Cost.** `account_count` and `pending_message_count` can be `null`.

**Tests.** The last three in `recovery::stalled_nodes`; none checks the text for a full disk. `operator-ready-with-wrong-clock` and `directory-new-leader-not-ready` pass.
