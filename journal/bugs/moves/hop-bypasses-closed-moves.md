# S16: a hop bypassed `moves = "closed"`

**Found by** the guards tester (a model).

**Symptom.** During a drain of its home, an account of route version 1 moved to a relay with closed moves and open registrations.

**Cause.** Admission took every route of version 1 for a registration, but a hop keeps the version.

**Fix.** A hop is admitted under the policy for moves. There is no cost.

**Test.** `admission::hop_of_the_first_route_version_is_admitted_as_a_move`.
