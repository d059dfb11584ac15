# MAC tags in place of signature checks

Each message paid two Ed25519 checks, one at each home. They were 36 of 210 µs per exchange in a profile of `ae6e30d`, and a from-scratch relay
spent 36 to 44 µs more with them than with MACs. A burst shares one signature, but chat has few bursts. [An earlier attempt](signature-checks.md#no-check-at-the-senders-home)
dropped the check at the sender's home, and was [reverted](bugs/relay/invalid-envelope-is-saved.md) because any faulty client then had invalid signatures saved.

## Where the key comes from

| Option | Result |
|---|---|
| A key agreement for each flow, kept in the flow record | Rejected. It costs as much as a check, so short flows lose, and the record moves to the next home. |
| The static Diffie-Hellman secret of the two ids as the key | Rejected. It needs no request, but the relay must cache a key for each foreign device, and a miss costs a check. |
| Trust the logged-in connection instead of a tag for the own home | Rejected. The login is not bound to the TLS session, so a proxy could fill an outbox. The tag costs 18 bytes. |
| Verify lazily, and store the unverified signature | Rejected after a model check. A former home can have a message appended twice. |
| **The relay derives the key from its secret and the device's id, and issues it encrypted** | Built. The relay stores nothing, and the agreement is paid once for each device and relay. |

The encrypted key is safe to give to anyone, so the sender's home forwards the request, and the device never contacts a foreign relay. The mask is not
authenticated: a wrong key only makes a tag invalid, and then the signature decides.

The device must also know the recipient's home.

| Option | Result |
|---|---|
| A key for each recipient, requested by the account's id and again after a day | Built first (`73495560`). It has one request and no notice. But each new recipient costs a signature check, a request through both relays and a key agreement on each side, more than tags save. In `vireo-compare`, where each sender writes to hundreds, the recipient's home issued 12,411 keys to 1,024 devices and accepted a tag for 14% of the deliveries. Throughput fell to 35,700, 35,100 and 35,800 messages/s, against 38,900, 42,600 and 42,200 for `ae6e30d`. The driver's workloads hid this, because their devices know their contacts. |
| Request the home of each new recipient | Rejected. It saves the agreements, but the first message still has no tag. |
| **Guess the last home that was learned, name it in the submit, and let the own home correct it** | Built. A right guess needs no frame, a wrong one costs one signature check, and a move is corrected with the next message. It adds 34 bytes to a submit, and one read of the route cache. |

**The tag is stored in the outbox row.** The first design kept it in memory. But a relay that falls behind reads its messages from disk, so its peers would have paid for the
signatures again exactly under overload. It also tells the home which envelopes can still be appended, which the next section needs.

## A device that tags its own invalid signature

Such an envelope can be appended. The old rule, "refused and invalid, so expired", then breaks P1 after a lost verdict and a move of either account.

| Option | Result |
|---|---|
| Keep the check at the sender's home | Safe and simple, but half of the gain. Not needed. |
| Deliver rule 1 before the signature check | Not enough. A recipient's home of `ae6e30d` refuses first, and a delayed copy with a tag can be appended after the expiry. |
| The recipient's home commits the expiry | A former home could then suppress messages with a forged future key |
| Resolve it as `unknown` | Weakens P1 |
| Always wait for the deadline | A former home that corrupts one exported signature would block the flow for 7 days |
| **Probe, and let a move drop the tag** | Built |

The probe exists already, also in `ae6e30d`. It returns `delivered_through` and makes the recipient's home refuse lower ranks. After a move, the new home has no tag, and the probe excludes
every copy that had one, so the outcome is known at once. Only the home that holds the tag must wait for the deadline, and only its own device can cause that. `ae6e30d` would still expire the
envelope by itself, so an export to version 3 verifies the outbox and waits. The recipient's rules did not change.

The model runs the real handlers, with a device that tags for any relay, and a third relay that has the rules of `ae6e30d`.

| Messages (invalid) | Sender moves | Recipient moves | Other | Old relay | States |
|---|---|---|---|---|---|
| 2 (1) | 1 | 0 | | yes | 251,215 |
| 1 (1) | 1 | 0 | 1 tick; 1 fault | yes | 30,293; 19,309 |
| 1 (1) | 1 | 1 | | yes | 46,216 |
| 1 (1) | 0 | 1 | 1 tick; 1 fault | yes | 43,183; 15,421 |
| 1 (1) | 2; 0 | 0; 2 | | no | 5,546; 2,802 |
| 2 (2) | 0 | 0 | 2 ticks | no | 192,966 |
| 1 (1) | 0 | 0 | 1 recovery | no | 374 |

None violates a promise. Four mutants do: expiring without a probe, ignoring its watermark, exporting to version 3, and expiring despite a tag. The last one survived
at first. It needs a recipient that leaves and returns while a copy is delayed, and a repeated packet so that the sender learns of the move.

### A replay after the retirement

The probe's flow record was retired once the flow was empty, and that raised the floor only to the record's highest key. A former home's tagged copy was then refused only by
[the check of its route](../docs/promises.md#former-homes). The model now lets the recipient's home believe the first route again, and finds the expired envelope appended.

| Option | Result |
|---|---|
| Verify the signature of a flow's first message | A former home creates the record with a probe. It also costs every new flow a check. |
| Accept no tag for an overdue key | Makes a safety rule depend on the clock, and the record is retired before that |
| The sender's home remembers that it owes a `Cancel` | A new field in the flow row, which would have to outlive its keys and has no form in version 3 |
| After a move, always wait for the deadline | A former home could block the flow for 7 days |
| After a move, expire it only before a later message | Built first. That message counts as transmitted, so its verdict or its `Cancel` raises a watermark, and no `Retire` is confirmed until then. |

That cover was lost if the sender was recovered, or moved to `ae6e30d`, before the later message was resolved: it was state at the sender for a rule of the recipient.

**The first option was rejected too early, and is now built.** A former home's probe creates a record, but not a delivery, so the condition is `delivered_through` = 0. The former home cannot pass it with a
valid lower key, because the floor has that. The cost falls only on an account that has answered a fence probe, which one row records. `ae6e30d` moves that row without knowing it, but does not write it, so an import from
version 3 writes it too. The row is read only for a flow's first message, once the account has retired a record. The sender's cover is deleted, and the last envelope of a flow expires at once.
The mutant `trust-tag-after-retirement` fails the model. One case remains: a former home that holds a valid envelope above the floor can deliver that first, and the invalid one after it.

## A wrong guess in the library

The profile first stored the keys at once after each change, and then at most every 5 s. A command that sends one message got its home's key first, stored the other as
requested, and exited. The next commands then sent no tag for a minute. Now `close` stores the keys, and a request is no part of the cache.

## Measurements

The driver's devices fetch their keys during the setup, and drop that of the recipient's home before every 20th message. That message pays a signature check, a request through both relays and a key agreement.

On a quiet machine, `comparison/steady.toml` went from 2,407, 2,620 and 2,394 messages per CPU-second at `ae6e30d` to 4,136, 3,911 and 3,910 at `73495560`. That build also has the write-back store, the
cached rows and the event loop, so **the gain of the tags alone has not been measured.** To measure it, run the driver of `ae6e30d`, which sends no tags, and the current one against the same relay binary.

## Invalid envelopes as built

A former home's copy may have a tag. The probe excludes that home until the flow record is retired. So an account that has answered such a probe, or has come from version 3, answers `Refused` to an invalid signature in a flow's first message, whatever its tag.

This probe's key holds the sender's rank, so the answer to an earlier probe does not count. A relay of version 3 would expire such an envelope without
a probe, so a move to one waits until it is resolved. `admin accounts` shows that cause.
