# `admin moves` omitted suspended moves

**Found by** a developer (a model), while fixing a [takeover that waited for one](../takeover/suspended-arrival.md).

**Symptom.** After about a minute without an answer of its source, an arriving account appeared in the list for only one second in 30.

**Cause.** The list was read from the retry timers, and a suspended move has another kind of timer.

**Fix.** The query reads both kinds. A suspension's timer can outlive its move, so it counts only with a pending route.

**Cost.** One more scan for each slot.

**Test.** `moves::suspended_move_is_listed_until_it_is_complete` in the simulator.
