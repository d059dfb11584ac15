# A1: a timeout made Python's `Timeline` skip entries

**Found by.** The library tester (a model).

**Symptom.** Under `asyncio.wait_for` with 20 ms, `next_entries` returned 983 to 986 of 1,001 messages, without an error.

**Cause.** The Rust future advanced the cursor and completed. UniFFI's generated driver then suspended once more, and a cancellation there
freed the result. `LinkRequest.wait_for_approval` lost its request in any cancellation.

**Fix.** `_calls.py` replaces that driver, and returns a result in the step that completes its future. `next_entries` reads without state,
and advances its cursor after its last suspension point. The approval is one shared task that any call can await. A wrapper class in Python
was rejected: `open_timeline` is generated, so its declared type would have been wrong. The other exported calls were read for the same
mistake: they either keep no state, or store their effect in the profile, where a repetition finds it (with an idempotency key, for a send).

**Cost.** The package depends on private names of the generated bindings. `Cargo.lock` pins their version, and the package's tests fail if
they change. Kotlin and Swift keep UniFFI's drivers.

**Test.** `test_cancellation_at_any_suspension_skips_no_entry` and `test_linked_device_is_listed` fail on 1b487a5. The script
`library-python-timeline-timeout-skips` passes.
