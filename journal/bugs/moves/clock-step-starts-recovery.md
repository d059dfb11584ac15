# L9: a clock step turned a lossless move into a recovery

**Found by** the core tester and the history tester (models).

**Symptom.** The new home's clock was two days behind when it received `MoveOrRecover`. Once it was corrected, the recovery started at
once, and the old home's unread message stayed in its archive.

**Cause.** Handlers got the raw wall clock and a flag, and each had to remember the flag. The deferred claim's `due_at` did not. The
same mistake caused [L10](../relay/new-device-counts-as-idle.md), [S24](../relay/token-outlives-its-hour.md) and
[O14](../operations/clock-step-deletes-invites.md).

**Fix.** Partitions, tokens and invites get `LeaseClock::estimate_time`, which devices already got: it extrapolates from the last
agreement with the directory. Refusing the request instead would have made `account recover` depend on the device's staying online.
A process whose clock has never agreed has no estimate. It already refused WebSockets, and now also refuses placements, logins and tokens.

The other readers of the wall clock were reviewed and left: TLS ticket keys (a step costs full handshakes), descriptor versions (they
only need to rise), VAPID tokens, metrics and the ages in `admin queue` (none is stored).

**Cost.** A relay that starts with a wrong clock no longer serves HTTP reads until the clock is corrected.

**Tests.** `move-clock-step-starts-recovery-early` and `move-clock-step-turns-move-into-recovery`; the system module `clock_steps`
covers the time that partitions get.
