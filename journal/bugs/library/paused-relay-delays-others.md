# A hundred recipients on a paused relay delayed a first message to another

**Found by** the clients tester (a model): 7.8 s instead of 0.03 s.

**Cause.** Their key queries held all 96 permits of the device until the home's timeout. Its circuit breaker opened only then.

**Fix.** Only 16 queries wait that long for a peer. Further ones fail, and open the breaker, once the peer has answered none for 500 ms plus a round trip.
The link's transit time cannot serve as that allowance, because it grows while a ping is unanswered.

**Cost.** If a working peer is that slow, the device repeats those queries, and each may have used a one-time prekey. Six paused relays together can still hold all permits for one timeout.

**Test.** `link::keys::tests` in `vireo-relay`; `library-paused-relay-delays-other-recipients`.
