# Retries in long outages

**Problem.** While a recipient's home was down, each waiting first message asked for keys at least every 3 s: 10 kB a minute for each
recipient, or 0.3 GB a day for 20. A first message to a blocked relay waited forever, without an entry. Reading the other loops found
three more: `wait_for_outcome` polled every 4 s, the background poll asked for each recipient every minute, and two loops retried
for 10 or 20 s in every 10 minutes.

**Delay.** An eighth of the time for which the attempts have failed, up to 20 minutes. Doubling reaches the same cap, but can double
a short outage; an eighth adds at most 12.5%.

**One attempt for all recipients of a relay.** A device does not know a recipient's home.

| Option | Result |
|---|---|
| A backoff for each recipient | Not built: 20 recipients still need 110 attempts in the second minute. |
| The home holds the query until the peer returns | Not built: each waiting query holds a share of the device's connection. |
| The home puts the route in the error | Tried. Its cache has no signatures, so it cannot build a `CommittedRoute`. |
| Queries with equal errors take turns, and a success wakes all | Chosen. It needs no new frame, and also covers a directory outage. The home's error now names the relay and not the account. |

With 20 recipients, the second minute of an outage takes 1,170 bytes instead of about 200,000. One account can leave a dead relay while the
others still fail, so each query also retries by itself after 5 minutes, doubling to 6 hours.

**The end of the wait.** After a delivery window the message is sealed for no device, as for an unregistered recipient. The home then
expires it with an entry, so the library needs no new kind of failure. Doing that after minutes would end the retries altogether, but
the recipient would get an `unreadable` entry first, and later messages could overtake the resend. The start of the wait is stored, because
a phone's process rarely lasts a window.
