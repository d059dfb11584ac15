# A device that asked only followers

## Problem

One conformance run in CI ended with a submit that got `unavailable: this node is not the relay's leader` for 120 s.
Only the summary was kept: 4,014 `unavailable`, 1,543 `no_response`, and ten messages "saved but in no timeline".

## Search

The first guesses were a group without a leader, a node that had exited, and a term that never started. All were wrong, and
42 unchanged runs on a loaded machine passed. The counts were more useful. Two passing runs on a fast machine had 760 and
1,331 `unavailable`, and no fewer `no_response`. So no node was down, and about three requests were retrying: one device.

The next guess, that the device held an incomplete descriptor, first seemed wrong too: none of over 100 local histories
had one. But the recorder needs a second for its first moves on that machine. A probe right after start-up got a descriptor
with one or two of the three URLs in 24 of 32 starts, until the change feed's first poll.

With a recorder that used descriptors fetched at start-up, 2 of 52 runs failed. One had the same task, error and three failed
checks as in CI. Its device alternated between two URLs while the third node led. The "lost" messages that it listed were from
the last 0.1 s of the load, and the aborted run never made its final reads.

## Fix

- Any descriptor can be older than a membership change, so the client must recover. The TypeScript client ignored the
  documented `Vireo-Leader` header and now follows it. The Rust client already fetched the descriptor again.
- The change feed ran only during a term, so a follower served its first copy of a descriptor for ever. Every node now
  follows the feed, which costs the directory one poll a second for each follower.

Making `vireo dev` wait for the caches would have hidden the failure, and left it for every relay that grows.

Afterwards 96 of 96 runs passed on a loaded machine, 66 of them confined to two cores. Since unchanged runs passed there
too, the evidence for the fix is its two regression tests, which fail without it.

## Answers that are older than the change feed

The feed reports each change once, and a lagging replica or a slow lookup can deliver the older value afterwards. Against a
mock directory, a revoked relay's descriptor stayed cached. A route from before a recovery did too.

A minimum feed sequence on every stale read was rejected without being built: a forced bootstrap can lower the sequence,
and every running relay would then get no answers. Instead the caches remember what the feed reported, and only an answer
that contradicts it is repeated at the leader. Each descriptor change now costs the leader one read for each relay node.
