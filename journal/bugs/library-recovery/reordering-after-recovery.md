# Two processes of one profile reordered their messages after a recovery

**Found by** the tester of the clients' leads (a model): the recipient showed 0, 1, 3, 2.

**Cause.** Each process sealed under the incarnation of its own login. A process whose connection to the former home had stalled sealed
a row between two rows of the new incarnation. That row was refused, and got a later key.

**Fix.** The profile stores the route of the highest incarnation in which any process has logged in, in the transaction that queues the stale rows
again. A process with a lower login neither seals nor submits, and connects to the stored route's home. The route's signatures are verified first,
so a home cannot stop the outbox with an invented incarnation.

**Test.** `outbox::tests::process_at_a_former_home_neither_seals_nor_submits`; `library-two-processes-reorder-after-recovery`.
