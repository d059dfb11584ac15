# L24: a home with a fast clock refused a retry before the delivery window had ended

**Found by** a model that read the project's records. It was not shown on running relays.

**Symptom.** With a clock up to 5 minutes fast, which is allowed, a retry got `key_too_old` that much too early.

**Cause.** Key records were collected by the home's clock alone.

**Fix.** The collection waits for as long as that clock is ahead of the directory's. A fixed margin of 5 minutes would also do, but would
multiply the state of federations with short windows.

**Cost.** Such a home keeps a record up to 5 minutes longer. It still expires undelivered messages by its own clock, and reports them.

**Test.** `relay_pair::tests::fast_clock_retains_a_key_record_for_the_whole_window` in the simulator.
