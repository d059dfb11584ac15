# Copies of the directory's disks decide from old data (open)

## Symptom

Readers of the issues and records (models) listed it. The script `directory-copies-decide-from-old-data` shows it: if no relay reaches the copies within
3 s, `directory relays` lists a revoked relay as admitted. Its control passes.

## Cause

To the nodes, such copies are identical to current disks after a power loss, with the silent relays gone for good. Only a relay's receipt tells them apart.

## Options

Neither was built.

| Option | Why not |
|---|---|
| Wait for every relay after each start of all nodes | One dead relay would stop the directory after every power loss, until its operator skips it. Skipping has the same risk as the present wait. |
| Count the 3 s from the first relay's contact | It would make the script pass and leave the bug: the revoked relay, or one with old evidence, can be that contact. |

`force-bootstrap`, which the documented restore uses, has no such window. The other parts of this bug are open too, and have no script: a route
that no home had stored, two homes after `--skip-missing`, and a first node with an old disk. A takeover no longer creates such a second home.
