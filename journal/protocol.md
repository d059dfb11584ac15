# Where the protocol departs from the starting design

Problem: the starting design's rules had been checked apart, and several imply a write or a signature
check for each message. Each departure below is covered by the simulator and the model checker. Unless
a number is given, it was chosen by reasoning and the alternative was not built.

| Starting design | Built | Why |
|---|---|---|
| Protobuf | postcard over serde types | One definition gives the signed bytes, the wire, the stored rows, JSON and OpenAPI, and the encoding is canonical. The cost: a new field needs a new protocol version. |
| One signature for each envelope | A signature over a Merkle root of up to 128 | A check costs 14 to 42 µs (see `signature-checks.md`); a burst or a fan-out now pays it once on each relay and device. |
| A `transmitted` flag for each outbox entry | One watermark for each flow | Transmission is in key order, so the flagged entries are a prefix. Envelopes stay immutable and are written once. |
| Keys unique on a device, a highest key for each device | Unique in the account, one highest key | A key record then needs no device id, and status needs only the key. Two devices collide with probability 2^-74 in one millisecond, and get `key_conflict`. |
| Data keyed by (account, route version) | An 8-byte storage id for each copy | 32 bytes less in each key, and a renewal or a second import attempt needs no rewrite. |
| Pre-copy immutable data; fence for all mutable state | Pre-copy everything and resend rows that changed | One mechanism for all tables, and the fence does not grow with the flow count. An account with 1 GiB and 100,000 flows was fenced for 16 ms. The cost: a crash of either side restarts the copy. |
| `Cancel` always writes a flow record | Without a record it raises `flow_floor` | See `simulation.md`: a full flow quota blocked expiry. |
| A quota of flow records for each peer | A quota for each account | Records move with the account and their senders change peers, so a count for each peer cannot be kept consistent cheaply. A hostile peer can therefore fill one account's quota, as it can fill its mailbox. |
| The recovered account gets `unknown` for keys from before the recovery | A submit names its incarnation | A time-based boundary would make a safety rule depend on a clock. |

Two rules were added after reading the design for abuse. `ConfirmRetire` must name an overdue key, or an
unsolicited one could raise the flow floor over other senders' messages. "Not registered" expires only
the messages saved before the lookup started, or a message sent just after a registration would expire.
