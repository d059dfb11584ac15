# Addresses

**Problem.** Users know each other only by a 64-character id. An address such as `alice@relay.example` must outlive a move and the relay, and no relay may redirect it.

| Where the binding is | Result |
|---|---|
| At the domain's relay, as in email | Ends with that relay, which can also redirect it. Rejected. |
| In the account's route | Changes a signed record, and nothing makes the name unique. Rejected. |
| In the directory, written once, and pinned by each device | Chosen |

## Rules

1. **Syntax.** A name has 1 to 32 characters of `a-z0-9._-`, with a letter or digit at each end. A domain is a DNS name of at most 96 bytes. Parsing trims and lowercases ASCII only,
   so the Kelvin sign is no `k`. Decoding accepts only the canonical form.
2. **Domains.** An administrator gives a relay one domain. Several relays may share one, as the cells of a fleet do, and a successor inherits it. It is part of the relay's snapshot, so a repair restores it.
3. **Claim.** The account key signs `(address, account)`. Its home countersigns for the logged-in account. The directory stores and signs the *binding* if the caller has that domain and
   is the account's home, the address is free, and the account has none. One for each account bounds the rows, and makes squatting as costly as registering. A repetition returns the same binding.
4. **Lookup.** Any node answers, because a binding never changes, so lookups continue without a quorum. A miss is repeated at the leader.
5. **Pin.** The device checks the three signatures and the address, and stores the binding. It never looks that address up again. A valid binding of it to another account is an `AddressConflict` entry.
6. **Other devices** get new pins in an encrypted notice to the own account, and all pins when they are added. A profile from an exported key asks the directory for its own address, with the account's signature.
7. **First message.** It carries the sender's binding in an encrypted extension, which ae6e30d skips, and so does one message a day. The binding counts only if it names the envelope's sender. A conversation is a request until the account has answered, named or accepted the contact.
8. **Links.** `vireo:ADDRESS?id=ACCOUNT` resolves only if the binding names that account.
9. **Restore.** The granting relay stores each binding before it answers, and reports them in stage 2 of a repair, during which no claim succeeds. The owner's devices present theirs daily, for a relay that is gone.
   Of two bindings of one address, the directory keeps the one with the lower decision number, whose high bits count the repairs.

## Differences from the first design

- **Lookups do not go through the home.** They are ordinary directory requests, which a browser has a relay forward. A request of the session would be a second mechanism, would let the home deny an address,
  and would fail at a home of ae6e30d. The directory limits the rate for each IP address, against enumeration.
- **Relays keep the bindings.** If only devices presented them after a restore, anybody could take the name of a user who is offline.
- **A link pins nothing by itself.** Otherwise one forged link would redirect an address on that account for ever. Link and directory must agree, so neither alone is trusted.

## The review

The first draft sent pins and bindings as plain notices, because relays see the ids anyway. But pins are an address book, with people who were never messaged, so both are now encrypted for the devices.
The review also added the bound on strangers' pins, and the reserved names.

Python's `send` takes an address. Resolving it first let concurrent sends overtake each other, so they hold a fair lock for each address until the outbox has their request.

## Costs

- The directory is trusted at first contact, unless that is by a link. A relay can give a *free* name of its domain to anyone.
