# A new group could not return from a takeover

The core tester (a model) found it with `core-group-never-returns-from-takeover`. A relay was taken over between `replication enable` and its second voter. It then served neither as a group nor as one node.

A takeover ends when the relay changes its mirror register. A group does that only after its first lease, which the takeover withholds. Its new boot had meanwhile made the mirror's copy too old.

A group with two voters now also releases its mirrors during a takeover, if its store contains the receipts that a lease requires. It then returns as a single node does.

Test: `mirrors::commands::new_group_returns_from_a_takeover_once_it_has_a_second_voter`. The model's return is unchanged, and has no groups.
