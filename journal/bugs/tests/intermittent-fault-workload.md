# `small/faults.toml` fails on an overloaded machine

**Found by** CI at a load average of 130 on 32 cores. At 200, it failed in 1 of 7 runs, and in 1 of 3 on 016f423.

**Symptom.** Retries are refused with `key_too_old`, which the checker counts as violations. Some of those messages had been saved, and appear once.

**Cause.** The workload cuts two relays off from the directory for 22 s, with a delivery window of 15 s. In the run whose log was read, the relay had changed its mirror just before,
and needed the directory for another change during the cut. It saved nothing until the cut ended. On an idle machine its mirror answers in time.

The workload and its checker are unchanged.

Status: not reached
