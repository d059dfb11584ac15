# When a delivery is repeated

## Problem

At full size, a relay that got 1.4 of its 8 cores repeated 59% of its transmissions, and a third of the deliveries to it were repetitions. A flow timed out 10 s after its request left the
partition, plus the link's transit time. `Ping` measures only the sockets, but a request and its reply also wait for two commits and in two partitions' queues. The timeout then evicted the flow, so its late verdicts
were ignored, and it returned as backlog, whose verdicts wait even longer.

## Options

| Option | Finding |
|---|---|
| No timer; each drop closes the link | Not built. Earlier releases drop replies silently when their lease ends, and one missed case would stall a flow for ever. |
| Pause the timer while the partition has waiting inputs | Covers only one of the four waits, and none at the starved relay's peers. |
| The delay with which credit returns | It is a mean. Backlog and a hot account wait far longer than the rest. |
| A barrier frame that passes both sides' queues | Exact, but it needs a frame, a count of permits by age, and the old timer for version 3. |
| **Evidence from the replies, as in TCP's RACK** | Built. It is end to end, needs no frame, and lies in the core, where the simulator runs it. |

For each peer and traffic class, a request counts as lost if a later one has been answered, and it has waited 10 s, the transit time and twice the longest recent reply time. The last term covers
the peer's separate queues. If the peer answers nothing, one flow is repeated every 10 s, and its reply exposes the others. All are repeated after two further minutes, which frees their entries.

## Result

A one-core relay with 3,000 messages/s each way, 11 peers, stopped for 140 of every 150 ms during 50 s. One run each, on a busy machine.

| Repeated transmissions | By the starved relay | By its peers |
|---|---|---|
| Timer alone | 8,738 of 188,962 | 26,271 of 207,630 |
| Evidence | 21 of 180,245 | 133 of 181,492, of which 101 supplied a route's signatures |

The simulator found a first version that recorded a reply before a read that could miss the cache.
