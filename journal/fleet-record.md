# One URL, one record, and hops

**Problem.** An operator who added a second relay got a second name, invites that worked at only one, and no way to move accounts between the two: a drain towards the second sent 75 of 100 accounts to other operators.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the directory keeps the record | One copy for each cell, as that cell presented it | One for each fleet, with a table of consents: any admitted relay could create rows without bound, and the two tables can disagree. |
| After a directory restore | Each cell stores it again within a minute; a hop that finds none is refused. | Repairing it from snapshots: more evidence to model, for a row whose loss is harmless. |
| Invites | The first cell stores them, and the others ask it. | Codes that name their cell: a new format, and an adopted relay's codes would stop working. The cost is one TLS handshake to each of that cell's nodes for a registration. |
| How a device learns the URL | It asks its home. | The directory: one of release ae6e30d closes the connection on an unknown request. |
| The certificate | The fleet's for its names, and the cell's own key otherwise | One for everything: every machine would need a public name in it. |
| HTTP clients behind the URL | They continue at the descriptor's URLs, as the library does. | A redirect for each placement, which would not help a login. |
| The PROXY header | `ppp` parses it, and only from configured addresses, which must send one. | Guessing from the first bytes, which lets anyone choose an address. Its text parser splits at byte offsets, so non-ASCII input is refused before it. |
| Who schedules hops | `rebalance` sends batches, and stores nothing. | The drain's scheduler: it is built to empty a closed relay. |
| The rate of hops | 500 a second, in the command | A limit in the directory: a hostile relay can already move its own accounts at any rate. |

A cell is retired with existing commands in sequence: hops, a drain for the accounts that allow only particular relays, and `relay decommission` on its stopped store. Deleting its nodes as soon as the drain
is complete would have been shorter, but loses the archives of recovered accounts, which only that command looks for.

## The rule

A hop needed a closing home. It now also commits between two relays whose own records are of one fleet and list each other, up to hop 1,024. The other conditions stay: the release, an open
destination, and no stored claim, which is what lets a recovery end although cells keep passing the account on.

The model has two cells and an outsider. Any relay can present a record that lists all, only itself, or another fleet, or lose its record, at any point between offer, release and commit. Mutants: each of the
two listings, the fleet id, and the four older conditions, again without a closing relay. Two hops of one rank across a directory restore, and hops during a takeover, are not modelled separately:
the register's transition is that of a drain's hop, and a replicated cell has no takeover.

**What users give up.** The signature of "any relay" was made for a closing home. Two colluding operators can now form a fleet and use it. They could already do so by closing one relay, but only once.

**A first version of `rebalance` failed under load.** With ten tests at once on a starved machine, 9 of 20 runs failed. It chose each leader once, and stopped at the next election. It also took an offer that had timed out for
a policy that allows no hop, and said so. Repeating a request only after a new Raft term still failed 4 of 30 runs, presumably because a leader that loses its quorum can regain it in the same term. It now repeats each `unavailable` for 60 s, and offers an account that stayed again for 40 s.
