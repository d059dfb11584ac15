# The standby policy

## Problem

An account signed up to three standby routes for its next version. A drain stranded it if it had come through an earlier drain (the
routes were spent), had registered before its home knew another relay, or if the three relays had closed. An offline account must be able to move to a
relay that did not exist when it last signed. Also, a relay could push accounts onto an invite-only one by starting and cancelling a drain.

A `CommittedRoute` is stored in registers, account entries and tombstones, and third-party clients parse and verify it. Route versions are stored in flow
rows, releases, the change feed and profiles.

## Representation

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| A hop adds 1 to the version | No comparison changes. But a hop takes the version that the user's pending move or claim has signed. The directory would have to renumber that route, which the account's signature then does not cover. A revoked policy would also stay valid for any version. |
| The user's next version skips a range that is reserved for hops | Breaks "the next version is version + 1". |
| A new field, and the policy inside `CommittedRoute` | Changes the binary frames of every client, and needs a migration of every register and account entry. |
| The hop extends the `standby` byte, and the account signs a normalized hop | Chosen. A route without a hop has its old bytes, JSON and signatures. A hop is an ordinary `Signed<Route>`, so moves, redirects and batch verification are unchanged. |

Versions were already limited to 53 bits, so a rank fits the same `u64` with the hop count in the top 11 bits. Every stored version is a valid rank,
and nothing is migrated. The integer does not have the rank's order, so `RouteRank` is a separate type.

The cost: a device that does not know hops cannot follow one. That affects only accounts in which another device has signed a policy, and no option avoids it for a
device that verifies routes. If such a device holds the account key and stores standby routes, a drain uses those first.

## Closing

The directory commits a hop only from a closing relay to an open one, and never over a pending claim. Each hop thus costs a relay.

- Refusing every new account of a closing relay at the directory would leave placements in progress undecided for ever. A time limit does not fit claims, which
  take up to a lease. So the directory counts them, up to 16,384.
- `relay reset` gives a relay a new key without the federation's operator, so the successor inherits the state.
- A drain that its own operator can undo could move no account with a policy, so there is none. `--cancel` stops the moves, and the federation's operator can reopen the relay.

## A refused hop

At first the directory ignored a hop that failed these conditions, and left it to the source to abort. 4,000 simulator seeds passed, but 4 of 40,000 did not:
the source was destroyed before it aborted. The destination then kept an import that might still commit, which blocked the account's recovery there for ever.
A refusal now raises the fence epoch. That also ends the fence at once instead of after 20 s, and replaced a 1 s delay before closing that had only made the case rarer.

## Offers

The first design let a draining home answer any pull with a valid signature, as it did for standby routes. But the first hop publishes the signature for any
relay, so any relay could have taken every such account from the next drain. The home now remembers its offers.

## Left open

A policy names one version, so an account has none between a move or recovery and the next connection of a device with its key. Normally that is the same call.
