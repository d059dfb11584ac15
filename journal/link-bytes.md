# Bytes on a peer link

With 400 relays, a link carried 1,330 bytes for each envelope of 790. Few messages share a write there, so nearly each pays for a receipt in both directions.

| Bytes | Version 3 | Version 4 | How |
|---|---|---|---|
| The sender's route | 195 | 4 | The link implies the account and the home. The signatures are sent only in a retry. |
| The rest of `Deliver` | 11 | 11 | |
| The tag | | 18 | |
| `Delivered` | 121 | 7 | A reference to the request |
| **For each message** | **327** | **40** | |
| Two receipts and a credit, for each pair of writes | 242 | 158 | A receipt omits the relay and the boot id |

So a message costs from 830 bytes on a busy link to 988 if it travels alone. The references add up to 6 as they grow to four bytes. `relay/link/tests/compaction.rs` asserts both figures.

In `smoke.toml`, whose messages have other sizes and whose accounts move, the median relay sent 979 and 993 bytes per exchange in two runs, against 1,660 in one run with tags but whole frames.
The workload with 400 relays has not been run again.

## The route's signatures

| Option | Result |
|---|---|
| A dictionary of routes for each connection | Rejected. Most pairs of an account and a peer are rare, so it hits least where there are many links, and 400 of them take hundreds of MB. |
| Omit them, and ask on a cache miss | Rejected. That adds a round trip to the peer for each new sender. |
| **Omit them, and use the lookup** | Built. The recipient's home already waits for a lookup of each sender that it has not confirmed, and that returns the signed route. |

If the lookup fails or returns another route, the answer is `RouteUnknown`, and the retry has the signatures. So while the directory is unreachable, or just after a move that its nearest node
does not show yet, a sender's first message takes one more round trip. A sender that only the change feed has reported now needs a lookup too.

An unsigned route is never cached. The model lets a relay invent one, and catches the mutant that trusts it.

## Verdicts

A verdict without its flow would have been 25 bytes and needed no state on the answering side. But keys are unique only within an account, and a short hash of the flow could be made to collide, which
would give one account's `Delivered` to another's message. Counting requests on both sides fails if a frame is dropped at encoding. So a request carries its reference.

Each side keeps at most 1,024 references for each direction, and other verdicts are sent whole.

## Not done

The four bytes of each frame's length could be one or two: 14 bytes for a lone message. The receipts' signatures are 128 of the remaining 198, and they are what exposes a rollback.
