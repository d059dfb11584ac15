# Where a drain sends accounts, and who is told

## Problem

With ae6e30d, a drain towards an operator's second relay sent 75 of 100 accounts to other operators. A takeover gave an open relay's 20 accounts to two
invite-only relays. No user got an entry.

## Tiers

The order is the user's preferred homes, the operator's successors, open relays, and invite-only ones.

| How the source learns that a relay is open | Result |
|---|---|
| A field of the descriptor | Signed records cannot change. |
| A flag in each offer, without which an invite-only relay refuses | The source would find out by 4 s timeouts, 400 relays at a time. |
| One query to each relay, repeated each minute | Built. A relay of version 3 cannot answer, and ranks between open and invite-only. |

A relay that does not answer ranks below invite-only ones. Otherwise each dead relay would cost the last account three timeouts first.

A tier is passed over once all of its relays have ignored three offers, which takes 4 s. That would give a restarting successor's accounts to strangers, so accounts
wait 30 s for one. Probing the refusing relays of a better tier was dropped on paper: with two of them, the last account alternates between their probes for ever.

## The `home_changed` entry

The new home could append an event. But positions have no gaps, so clients and relays of ae6e30d would need a form of it, and each of their four events
misleads: `Reset` reports lost mail, and `Expired` and `Unknown` a failed message. A new home of ae6e30d would append nothing, and any home could omit it.

So the library derives the entry from the committed route, whose `standby` flag the account and the directory have signed, and sends a notice to its own account.
Older clients skip that notice. The costs: several moves while no device is connected give one entry, and an HTTP client must read the route itself.
