# A flow's stored destination

Problem, found by the independent check: A sends to B, B recovers, and A's home restarts. A's next message became `unknown`
and was never delivered, with every node healthy. A flow stores its last destination. Without a cached route, the sender
transmitted there at once and looked the route up in the background. The lookup then showed a new incarnation, and a message
that has been transmitted to an earlier one must be `unknown`.

| Option | Why, or why not |
|---|---|
| Treat the old home's `moved` as proof that it did not append | Not built. It costs no latency, but holds only for a first and only transmission, which the flow does not record. A hostile old home could also answer `delivered`. |
| Always wait for the lookup | Not built. A directory outage would stop every flow whose route is not in memory. |
| **Wait, unless a lookup has just failed** | Chosen. The number of lookups is unchanged. |

In an outage, the first such flow of a partition waits for the 8 s timeout. For 15 s after each failure, or until an answer
arrives, flows use their stored destination at once. The mark expires so that an old outage cannot cause the original bug.

The cost should be highest after a restart, when no route is cached. `restart.toml`, alternating, on an otherwise idle machine:

| | Before (`94d160b`) | After (`3327dbd`) |
|---|---|---|
| Drained in | 53, 56, 50 s | 55, 52, 50 s |
| New conversations, p99 | 233, 321, 266 ms | 302, 243, 247 ms |
| Messages per CPU-second | 2,925, 3,014, 3,096 | 2,882, 3,065, 2,902 |

The differences are within the noise. The last run had heavy CPU steal and is `invalid`.

The first regression test passed without the fix. It sent with the command line, whose key query before a send probably
fills the route cache. It now submits through a raw session.
