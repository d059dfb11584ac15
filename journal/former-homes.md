# Refusing a former home

Problem: a recipient's home compared a request's route only with its cache and the flow record. The change feed *removed* a cached
route, and a restart emptied the cache, so any committed route passed until the new home had delivered in that flow. A former home
that delivered a later key made the new home's earlier messages `delivered` and absent.
`peer_guards::former_home_is_refused_before_the_new_home_delivers_anything` failed on 3adfe4f.

| Option | Why not, or its cost |
|---|---|
| Also consult the ranks that the feed has reported | Free, but forgets a move at a restart, and after 50,000 later ones |
| Keep every superseded route on every relay | 600,000 moves a day, for ever, on relays with 1 GiB |
| Skip lookups while the relay has seen the whole feed | Holds only in small federations and in benchmarks, which would then hide the real cost |
| Trust a key that is younger than the start of the feed | A former home can get newer envelopes from a device that has not learned of the move |
| Refuse an unknown sender with a transient verdict, and look it up meanwhile | Each first message is sent and verified twice, 50 ms later or more |
| Hold the request in the input queue, with its link credit | An idle link's window is 12 KiB, so one slow lookup would stop the peer's other flows |
| **Hold the request in the partition, without credit, for one lookup** | One stale read for each sender that is not cached |

The cache marks a route as confirmed once a lookup has returned it, so a reply to a contact needs no lookup. The request has
already proved the route, so an equal lookup result is not verified again. A linearizable read would cost a round trip to the leader
and fail without a quorum. The feed instead starts 4,096 changes back, and so reports what a lagging node lacks.

The lookups per delivery were 0.01 on a two-core relay with 15,000 accounts at 12,000 messages/s. On 24 small relays in their first 20 s they
were 0.14, which doubled the directory's lookups.

Two mistakes on the way. The feed waited for the leader while it refreshed a descriptor, which would have stretched the window for a
relay that reaches only a replica; descriptors now have their own loop. And the first version kept all requests of a sender in order, so
in an outage a new flow's retries delayed that sender's existing flows by up to 8 s each; the order is now by flow.
