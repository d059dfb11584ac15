# Limiting one directory operator

**Problem.** With one node's files, `revoke` and `declare-lost --with-mirrors --discard-accounts` destroyed a running relay in seconds, and no log named either command. The check that the relay
is silent looked at its renewals, which the revocation itself had stopped.

| Option | Result |
|---|---|
| A key for each node, and approval by a majority | The real separation of powers. It changes the federation's id and every file, and slows a revocation, which must be immediate. |
| Refuse while the relay connects | A hostile relay could block its own removal for good by connecting. |
| A delay of 24 h that `admit` cancels, and a log | Chosen |

The directory now notes each request of a revoked relay before it refuses it. The same time guards an admitted relay: otherwise `admit`, followed at once by `declare-lost`, passed in the second before its first renewal.

The delay counts the leader's monotonic time in stored steps, as `takeover_delay` does, so neither a clock step nor an election shortens or restarts it. A repair cancels it, because the `admit` may be among the lost decisions.

The command fails while the declaration is delayed. A script that continues after success, and the command of the last release, would otherwise report a relay as decommissioned that is not.

**Still possible.** One operator can remove the other nodes, or declare a relay lost during that relay's downtime. Both leave entries in the other nodes' own logs.

**Another federation's file.** The store now has a row with its federation. A store of an earlier release is checked against the signer of its `directory-receipt` file.
