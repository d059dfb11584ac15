# Groups: membership and keys

**Problem.** A group has up to 1,000 accounts with several devices each. Vireo has no order across senders, lets messages expire and
supports restored profiles, so MLS, which needs every commit in one order, does not fit. Membership must converge without an order, and
must do so although members, former admins and stolen devices sign whatever they like.

## Why the first design was replaced

It had one owner-signed epoch (the highest wins) and a counter for each member. With honest signers, 0 of 1,500 schedules diverged. Reading
it against dishonest and restored signers gave five faults:

| Fault | Cause |
|---|---|
| A demoted admin's backdated changes count once it is promoted again | A change did not name the grant under which it was signed |
| A restored owner undoes a demotion or a removal | Its next epoch replaces the whole list |
| An honest removal that crosses its signer's demotion is undone everywhere, and senders resume | It is indistinguishable from a backdated one |
| One admin bars an account for ever | A counter of 2^64 − 1 has no successor |
| A revoked device of an admin stays an admin | It can always show a device list that has it |

## Membership

The group id is a fixed 8-byte prefix and 24 bytes of `H("vireo/group/1", owner, nonce, name)`. The state is a set of signed records, and the members are a function of that set.
A record's signature covers the federation and the group id. Records travel encrypted for the identity keys of one account's devices, in signed envelopes.
They use no ratchet, because a restored profile cannot decrypt what its ratchets have passed, and must see a removal again before it writes.

| Record | Signed by | Counts |
|---|---|---|
| `Members` | A device of the owner, or of an admin under a named grant, with the account's signed device list | Until that grant ends or that device is revoked |
| `Roles`: grants and demotions | The owner's account key | Always |
| `Revocation` of a device | The key of its account, under that account's grant | Like `Members` |
| `Departure` | Any device of the member that it removes | Always |

1. Each addition or removal has a *generation*. The highest counts, and at equal ones the removal. An honest addition exceeds what its signer
   has seen, and a removal equals it. So a stale or restored admin cannot bring back a member whose removal it has not seen. Grants work alike.
2. A generation may not exceed the home's time in seconds, so there is always a next one. A record that is too early is taken at a later exchange.
3. A record that voids others (a demotion, a revocation) *adopts* their decisive changes. Both are one signature, so nobody can pass on half.
4. Only the owner removes an admin. Nobody removes the owner.
5. An admin that sees a removal become void signs it again (*ratification*). An addition is never ratified: both directions fail closed.
6. A device that has seen a removal encrypts nothing for that account until an addition with a higher generation, even if the removal becomes
   void. It reports such a *disputed* removal to the admins, who add or remove the account.
7. Each message has a digest of the sender's records. If it differs, the two devices exchange the ids of their records and then the missing ones,
   within the repair quota. A former member gets only the records that prove its removal.
   Void records are deleted.
8. No record is evicted. A device that holds more than 16,384 records of one grant refuses further ones, and *suspends* the group: it sends nothing
   until a demotion or a revocation voids them. The records prove the excess, so every member suspends. An honest admin refuses **additions** of new accounts
   once the records name 8,192, so its removals always fit. The owner compacts a grant by renewing it, with adoption; its account key has no limit.

An earlier rule 8 kept the changes with the lowest digests. That converges but fails open: a stolen device grinds low digests until an honest removal is evicted.

### Invitations and blocks

An added account is a member at once, and gets the messages from then on. For its own devices the group is a request: it has the status `invited`, and they send
nothing until `group accept`, which only the account's own devices learn of. Declining is a `Departure`. An invitation from a blocked admin is refused by the home like any message.

The first design encrypted for an account only after a signed acceptance had reached the sender. Filling a group then costs 1,000 × 1,000 envelopes and 1,000 records on
every device, and a lost or late acceptance silently withholds messages. It protected nothing: the admin has chosen the reader, and anyone can write to any account.

A block does not change membership. The blocker's home refuses the blocked member's envelopes, so the blocker misses those messages and requests no repair
of them; that member's records still arrive from others. The blocked member keeps reading the blocker's group messages.

### Model

The model runs the rules on 7 accounts with 2 devices each, for 80 steps. A third of the accounts are dishonest, and a quarter of
the other second devices are stolen. They sign any record that their keys can, and pass on any subset of all records. Honest devices
lose 10% of their messages and are restored from backups. The schedules are random, not exhaustive, and signatures are assumed unforgeable.
The limit of rule 8 is 3 records. The limit of 8,192 accounts is not modelled.

| Property | Rule without which it fails, and the first failing seed |
|---|---|
| The honest devices of all members converge, or are all suspended | State exchange (3), suspension (16) |
| A device stores at most one record beyond a grant's limit | Rule 8 (6) |
| No change counts that lacks authority, or that was signed after every honest device and backup knew of its loss | Owner's grants (4), binding to a grant (65), demotion (179), revocation (35), own departure only (1), admins' immunity (9) |
| A device that has seen a removal sends nothing to that account until a later addition | Rule 6 (0) |
| A removal that a remaining honest admin has seen stays | Ratification (25) |
| A demotion or revocation changes no other member in its signer's view | Adoption (1) |
| The owner can afterwards add and remove anyone, on every device | Rule 2 (0) |

With all rules, 50,000 seeds violate nothing. The first version failed at seed 11,537: it ratified only a removal that was still the decisive
change. It now ratifies the highest removal that it has seen, once nothing outranks that.

### What remains

- A former admin keeps its power over each device that has not heard of the demotion. A removal that it gets to such an admin stays; one that it gets to
  another member is disputed. Without an order, this cannot be told from a change that was made a second earlier.
- A stolen device can make its account leave, also after its revocation, if a member passes the record on. Voiding departures would let anyone who has left return by revoking its own device.
- Rule 8 does not bound departures. A device must refuse that of an account which no record has added, and keep only the highest of each account; this is not modelled.
- An admin can suspend the group until the owner demotes it. It could also remove every member.
- An admin that has left keeps its grant until the owner's device demotes it.
- A device with the account key is the account, as everywhere in Vireo. If the owner's key is lost, the admins are fixed.

## Keys

Each sending device has one Megolm session (a *chain*) of `vodozemac` for each group. A message is encrypted under a random content key, and the chain wraps only that key.
Each member gets an ordinary envelope, with one of three bodies. Each body has a content key of its own.

| Body | For | The content key is wrapped by | Its label has the chain key |
|---|---|---|---|
| Chain | The members whose listed devices all have the chain | Megolm, once | No |
| Shared | The other members | Olm, for each device, as in a one-to-one message | At the next unused index |
| Single | A resend, or a repetition after a restore or a recovery | Olm, likewise | No |

```text
label = AEAD(H("vireo/group-label/1", content key), group id, the message's key, digest and count of the records, generations, chain key)
associated data of a chain or shared body = "vireo/group-message/1", sender, device, message id

```

The envelopes of a chain body differ only in the 8 bytes of the flow's previous key, so one upload carries them and read receipts work unchanged. The envelope's signature covers the recipient and the key. That signature, not Megolm's, authenticates the sender, so a member
cannot pass another's message to a third as new. Relays see no group id.

| Rule | Reason |
|---|---|
| A receiver stores a chain under its group and the signer of the envelope that brought it, and only if both accounts are members. | No member can claim another's chain or use it in another group, and no stranger fills the profile |
| It shows a message only if the sender is a member in its view. If the sender's addition may be in transit, it first exchanges records, and then requests the message. | A new member's first message can overtake its addition |
| It advances the chain past each message in the transaction that stores it. | A later theft of the profile reveals no deleted message. A skipped message is repaired. |
| A sender reads its timeline up to its login, then fixes the *audience*, and checks rule 6 again for each envelope and resend. | A queued message does not reach a member who was removed meanwhile |
| An edit has the audience of its message. A message from a restored outbox has that of the time when it was queued. | Either would show a new member something earlier |
| A message has no chain body once an account has joined after its audience was fixed. | That account has the chain, and a delayed envelope uses a later index |
| A sender starts a new chain after **any** removal, departure or revocation that it sees among the members, after 100 messages and after 7 days. | The first design rotated only for a known holder. A restored profile has forgotten to whom it gave the chain. |
| A run of a profile gives out only a chain that it has created. It may continue an older one for the members that have it. | A restored profile would give a new member the chain at an index that it has already used, and with it earlier messages. Reusing an index otherwise reveals nothing, because the chain wraps only random keys. |
| A profile that detects its restore starts a new chain in every group. | Each member has advanced past a used index, and would request a repair of each such message |
| A repair is pairwise, for a member of the audience that rule 6 still permits. It never has a chain key; the next message brings the current one. | The token is the same for all members |
| A device with the account key sends each new device list to the members of its groups, and the records to its own account. A shared body uses a list that is at most a minute old, as a one-to-one message does. | Fetching 1,000 lists each minute is too expensive, so a chain body fetches none |
| After a gap in its timeline, a device sends nothing until the owner or two members confirm its records. | The gap may have dropped a removal. One member may be the removed one; waiting for a second without limit would stall a group whose others are offline. |
| A sender fetches the lists of the members that it has blocked. A member that gets a message under a chain which its revoked device has answers with its list. | A block refuses the notice of the revocation, and a notice can expire. In the second case, the messages until that answer are still exposed. |
| A linked device inherits no chain. | It gets each with the sender's next message, and requests what was unread at the link |
| A sender that learns of a member late tells it the key of its last message without that member. It sends no content. | An admin could otherwise get history for a new member by backdating the addition |

A device of ae6e30d skips the records, cannot decrypt a chain or shared body, requests the message with the token, and shows the resend as a one-to-one message.

## The rows of a message

Outcomes, receipts, repairs, offers and restores are about 3,000 lines that assume one row of `sent` for each message and recipient.

| Option | Verdict |
|---|---|
| A second set of rules for groups, with receipts for ranges of a chain | The first design. Every fault of the one-to-one rules would have to be found twice. |
| One ordinary message for each member, with its own header id | The id and the previous key are 26 bytes a copy: 83 KB for 1,000 members, above the 70 KB. The content would be stored and copied 1,000 times. |
| One row with the content, and a *delivery* without content for each member | Chosen. A delivery's id is the message's XOR the member's, and only the notices that name it are converted. |

A group's id is stored where a recipient's is, behind a fixed prefix, so conversations, edits, deletions, lifetimes, idempotency keys and copies needed almost no change.

The first test of concurrent changes did not converge: two admins each added an account, and neither account heard of the other admin's changes until somebody wrote. It
would have written to a removed member first. An admin that merges a concurrent addition now sends the new member its digest.

## Measured

600 bytes to 1,000 members upload 65,314 bytes, against a requirement of 70,000: 54 bytes for each copy, 8 of its part, 2 of signatures, and the body once. On a machine with a load
average of 200 to 300 and a debug build, all members had decrypted it after 1.3 s (worst 2.9 s), which says nothing about the required 500 ms on an idle one.
One run of `e8bda796` on an idle 32-core machine took 390 ms (worst of 20: 418). Messages with new keys miss it: 1.8 s for the first, and 541 ms after a removal.
One run of `limits/active_group.toml` failed without a violation: p99 was 103 ms at 5 messages/s and 139 ms at 20, against 100, and deliveries stalled twice at 30. It was not profiled.

Each of six rules for keys was disabled in turn, and failed exactly one test of `outbox/group_tests.rs`: rotation at a removal, rotation at a revocation, no chain body after a later
addition, giving out only the run's own chain, advancing after each message, and binding a chain to its group.

The creation cost 35 MB, because each invitation had all records, and a shared body at most 16 KiB. Accounts that get the same notice now share its ciphertext, with a wrapped key in each part.
The limit protected the home, which hashes the body for each copy, so it became one of body × copies. The creation now takes 652 KB, and a message of 16 KiB 95 KB.
`vireo send` uploaded 90 KB, because it polled each member's outcome; with one request for a range of keys it is 68,191 bytes. New keys still cost an Olm message for each device, and their time was not improved.
`list_conversations` passes the last 30 days' deliveries to each member.

The seeded device scenarios found one fault in their first run: a message that crossed its sender's removal was an `Unreadable` entry, which promises a later result. It is now `GroupMessageRefused`.

**Not provided.** A sender can give different members different content. After a theft, a chain heals only at its rotation. Records have no forward secrecy; the profile
holds them anyway. Relays see who gets the same body.

## The bodies as built

Each sending device has one Megolm session (a *chain*) for each group, which wraps only content keys. Every member gets an envelope of its own, whose signature authenticates the sender.
Its extension has a *label*, encrypted under a hash of the content key: the group, the message's key, the digest and possibly the chain's key.

| Body | For | Content key | Associated data |
|---|---|---|---|
| Chain | the members whose listed devices all have the chain | one Megolm message, in the extension | sender, device and message id |
| Shared | the other members; the label has the chain's key at an unused index | an Olm message for each device | the same |
| Single | a repair, or a repetition after a restore or a recovery | likewise | flow and message key |

- A sender starts a new chain after any removal, departure or revocation that it sees among the members, after 100 messages, after 7 days, and when it finds that it was restored.
- An opened client gives out only a chain that it has started, and uses none for a message whose audience lacks a later member.
- After a gap in its timeline, a device holds a group's messages until the owner or two members confirm its records: at most 5 minutes after one has, or the delivery window.
- A receiver advances a chain past each message. A linked device inherits none, and requests the messages that were unread at the link.
- A device with the account key sends each new device list to the members of its groups. A sender fetches the lists of the members that it has blocked. An admin's list also voids what the revoked device signs from then on.
