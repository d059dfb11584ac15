# A learner prevented the takeover of a group without a voter

A reader of the fixes (a model) suspected it, and `directory-learner-prevents-takeover` showed it. The only voter of a new group vanished, its read replica kept running, and no takeover started.

Every node with applied data reported that the relay was running. Now only a node that its own log lists as a voter does.

Two other leads of that reading were examined only in the code. An export drops the relay's incoming moves, but only in its temporary copy: each such account is
still at its source, and a committed one is activated and exported. An upgraded relay cannot finish a report to a directory of the last release, which the
upgrade steps exclude; the repair then lists it as missing.
