# Even waits in a burst

Problem: at 8,000 messages/s on a relay that carries 5,500, p50 was 2 s and p99 20 s. The queue holds 2 s. The rest of the backlog waits in the
devices, and chance decided whose retry found room. A refused device also restarts with one submit, and doubles that once in a queue's length.

A model of 25,000 devices with the library's backoff, and a queue of fixed capacity, had the same shape. Waits in seconds, as p50 / p99:

| Admission | 1.45x for 25 s | The same, sigma 1.5 | 3x for 20 s | Others' waits while 100 devices send 1.7x | While 500 do |
|---|---|---|---|---|---|
| Exactly in order of arrival (computed) | 5.7 / 11.3 | 5.7 / 11.3 | 20 / 40 | | |
| By chance, as before | 3.7 / 28.7 | 3.1 / 31.1 | 19.5 / 63 | 1.7 / 6.3 | 1.8 / 6.7 |
| A queue of 0.5 s | 3.0 / 31.3 | | 19.9 / 64 | | |
| A queue of 4 s | 4.5 / 26.4 | | 19.1 / 62 | | |
| Retries may exceed the queue | 4.1 / 26.4 | | 19.2 / 63 | | |
| A minimum age in proportion to the queue's length | 4.1 / 22.5 | | 19.3 / 59 | | |
| A minimum age that integrates the queue's excess, with `retry_after` | 5.7 / 12.3 | 5.7 / 12.3 | 20.0 / 41 | 10.5 / 23.7 | 11.4 / 25.7 |
| Also, a device keeps its age for 20 messages/s | 5.7 / 12.3 | 5.7 / 12.5 | 19.9 / 41 | 2.8 / 7.2 | 11.3 / 24.3 |
| **For 5 messages/s** | 5.7 / 12.5 | 5.3 / 27.6 | 19.8 / 47 | 1.8 / 4.6 | 2.7 / 6.5 |

Even waits and protection from heavy senders conflict: in order of arrival, everyone waits for a flood's backlog. The last row has a lower p99 than
chance in every column, so it was chosen. Its median is higher where the backlog is everyone's. It refuses 1 to 41% fewer submits, because a device
is told when its turn comes.

A key's timestamp is the device's claim, so an age counts from the device's first refusal at the earliest. `queue/burst_tests.rs` runs such devices against
the real queue at twice its capacity: p50 / p99 are 9.9 / 20.8 s, and 7.9 / 33.8 s without the minimum age.

## Refused messages in a timeline

An overloaded run with a delivery window of 30 s reported seven refused messages that were in a timeline. Of the final refusals, only
`key_too_old` can follow a save: the answer was lost, and the retry came after the key's collection. The API defines that code as an unknown outcome, so the
checker was wrong to call it definite. It still counts the send as failed, and as a wrong answer if the refusal comes within the window. That run's
history was not kept, so this rests on the rules and on the codes of its examples.
