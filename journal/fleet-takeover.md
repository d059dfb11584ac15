# Taking over a fleet (design, not built)

**Problem.** A takeover exports a vanished relay's accounts from its mirror. A replicated relay has none: its three copies are all with one operator. If a fleet's operator vanishes, half
of a federation's accounts recover, and lose their unread messages and their deduplication state.

| Option | Cost on the message path | Loss | Verdict |
|---|---|---|---|
| A fourth voter at another operator | None if it lags | None | That operator would hold the cell's key, and could serve as the cell. |
| A mirror that confirms each commit | One more round trip beside Raft's, between sites | None | The only one that keeps promise 1. |
| An asynchronous copy | None | The last seconds | An export from it is a rollback, so receipts stop it. Accepting that would duplicate or lose messages. |

**Design: the leader of a cell is the source of a mirror.**

1. The mirror's log is the Raft log. The leader sends each *committed* entry, encrypted, and releases outputs when the mirror has confirmed it. Sending an entry before it commits would save a round trip,
   but an export could then include one that a later leader has replaced.
2. A new leader seals the mirror as a restarted single node does, with the Raft term as the epoch. The mirror's log is a prefix of the new leader's, so it continues from there and restores nothing.
3. The mirror register and the key deposit in the directory stay as they are. Every node has the relay's key, so any leader can write them.
4. A takeover starts only when no node of the cell renews its lease. A cell that returns treats the takeover as a single node does, on its leader.

**Costs.** A failover would need the directory for the seal, which it does not today. A commit would take two round trips in sequence. Other operators would have to store 1.6 TB of message keys for a fleet of 15 million accounts,
several times over with the mirror's log, and import 15 million accounts, which takes two hours at the drain's 2,000 a second. So a fleet should choose this for each cell, with standalone mirrors at a second provider.

**To model first:** two leaders of different terms that both write to the mirror; a seal that is delayed past the next election; an export that races with a cell's return.
