# Client: retries, profile and speed

## Order across retries

A device pipelines submits, and any of them may be refused for a while. Retrying each by itself fails: `after` makes
every later message of the flow fail too, and under a steady stream each new message is chained to one that will fail.
The session uses go-back-N instead: the first retryable refusal stops all transmission until the window is answered,
and the window is then repeated in order. The retryable causes (moving, overload, quota) apply to the whole account, so
little is lost. The window refills only when half is free, so that one signature covers many messages.

`reset_on_close` exists for the load driver, whose short connections would otherwise leave a `TIME_WAIT` socket each.
It was not measured by itself.

## Several processes on one profile

Options: a lock held by one sending process (a stopped process then blocks the others, and they need a channel to it), or
no lock. We use no lock. Keys are assigned in a SQLite transaction, and every process submits all sealed rows in key
order; the relay's idempotency removes the repeats. The cost is duplicate submits while two processes send at once.

## What measuring found

`examples/operations`, on 8 cores unless noted. Before and after were run in sequence, not alternately.

| Finding | Before | After | Change |
|---|---|---|---|
| Sequential `send`, p50 (one run each) | 3.1 ms | 2.2 ms | a result is stored by the next transaction instead of its own fsync |
| Library move, p50 (the WebSocket alone took 12 ms) | 62 ms (one run) | 35, 37, 39 ms | no backoff once the route version has risen; standby relays sampled on the open connection (not timed apart) |
| Sender's profile after 100,000 short messages | 102 MB | 6.1 MB | bodies have their own tables; a row that shrinks in place does not free its page |

The benchmark also checks every message, and found that 4,096 concurrent `send` calls could arrive out of call order:
callers that waited for room in a bounded channel overtook each other. The channel now never makes a caller wait. Its
memory is bounded by the callers themselves.

A test found that an account created just after its home started got one standby route instead of two, for good,
because routes were signed only when there were none. Each login now tops them up.

Wrong guess: we expected the change of the TLS key exchange from P-384 to X25519 to fix mass connection. 10,000 devices
connected at 1,709, 1,900 and 1,721 a second before it, and at 1,692, 1,921 and 2,350 after. The bottleneck is
elsewhere, and may be the benchmark's four client threads.

## A closed connection in `fetch_archive`

A read of an archive sometimes failed with "Connection closed normally". The relay registers a session before it checks
the login, and the commit that creates the archive closes all of the account's sessions. The client took that `Closing`
frame for the expected refusal of its login, and sent the read on the closed connection. A disk with 300 ms fsyncs
reproduces it. The client now logs in again. Slightly earlier, a home that knew the claim but not its outcome answered
`not_found`, and `fetch_archive` returned 0; the first run of the tests on two cores hit that. The answer is now `moving`.

## Repeating an interrupted recovery

A claim against a vanished home takes a lease, 24 h by default, and the command waits 10 minutes, so users repeat it.
A review found three defects on that path, and a test reproduced each:

- Once the first claim had committed, the repeat started another incarnation, which left the messages that had arrived
  in between in an archive.
- While it was pending, the home kept the first call's device list and `recover_from_key` stored the second, whose version
  is a later timestamp. Correspondents learned that list from messages, and never encrypted for a device added afterwards.
- `account create` on such a profile took the imported key for that of its own interrupted registration, and completed a
  profile that could not log in.

Storing the pending claim in the profile would fix the first two, but not a second device that also runs the command. The
client instead asks the destination: if it already serves this device an incarnation that the device has not read, the
recovery is complete.

## Short commands and the outbox

A queued message needs up to two key fetches and a submit. `close` waited only for account maintenance, so on loopback the third
or fourth short command sent it by chance. With the recipient's relay 300 ms away, 90 s of repeated `account show` never did.
`close` now waits for the outbox too. A recipient whose fetch has failed once is not waited for; otherwise one dead
relay would add 2 s to every command.

## A former home that keeps its devices

A session asks the directory only while logins fail, so a former home that ignores a recovery kept the account's other
devices. A test with a second relay under the same key reproduced it. The rates below are computed, not measured.

- A lookup at each login: rejected. Each lookup by a new process is a handshake with every directory node, and a relay's
  restart would send all of its devices there at once.
- A timer in the process: never fires in a command.
- A time in the profile, one hour: 560 lookups a second for 2 million devices. Chosen. The start is recorded, so commands
  that exit first do not raise the rate; after a day without a finished lookup, `close` waits for it.

The lookup uses its own directory client, because the shared one keeps a connection to every node. It also keeps its own
list of directory addresses: the profile's list comes from the home, which could otherwise replace it with dead ones.

## Recovery and revocations

A recovery signed the profile's last list under a higher version. In a test, a revoked device then decrypted a new message
from a sender that had seen the revocation. Keeping only the recovering device would be safe in all cases, but would cost
every other device its profile in every recovery. Instead the client asks the old home, profiles remember revocations
(profile format 3), and the revoking device repeats its revocation. Treating an omitted device as revoked was rejected:
a recovery from an outdated profile omits devices that nobody revoked.

## Connections as built

| Topic | Behavior |
|---|---|
| Timeouts | A connection is stalled after `request_timeout` (10 s) plus a round trip in which no byte progressed. Consecutive timeouts double this, up to 20 s. |
| A stalled connection | Stays open until another has logged in. The device asks the directory within a second, and follows a new home or address at once. It dials again within 3.5 to 240 s, [depending on the path and on waiting requests](link-congestion.md#when-a-device-dials-again). |
| Pings | After 38 to 48 s of silence. A session has a second, idle connection to a [replicated relay](../docs/replication-rules.md#failover). |
| Retries | After up to 3 s in the first minute of an outage. The delay then stays below a quarter of its length, and ends at three attempts an hour. A new message, or `retry_now`, restarts it at 3 s. Any other request shortens only the current delay. Connections that end within their first message double it. |
| Uploads | Recipients share the connection by bytes, and a short message goes first. It waits for the message that is being sent, or for about 0.25 s plus a round trip. |
| Downloads | The timeline arrives in order, so a short message waits for earlier ones. |
| Clock | Message keys use the home's time, read at each login and every 10 minutes, and never the device's wall clock. Only the check of a CA-issued certificate, the schedule of route lookups and the time of a provisional key use that. |
