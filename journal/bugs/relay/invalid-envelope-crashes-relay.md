# H1: two invalid envelopes crashed the sender's home during a directory outage

**Found by** the core tester (a model).

**Symptom.** The partition panicked with "the flow is loaded", and the relay could not start again until the directory returned.

**Cause.** Without the directory or a cached route, `serve_outbox` transmits and then marks the loaded flow. For a sender with an earlier
invalid envelope, the transmission can expire the flow's last message and unload it.

**Fix.** The mark tolerates an unloaded flow. No other `get_loaded_flow` follows a call that can unload. There is no cost.

**Test.** `invalid_envelopes::last_envelope_of_a_flow_expires_without_the_directory_or_a_cached_route` in the simulator.
Its first version also passed without the fix, because its two envelopes had the same key.
