# H35: with slow reads, a move restarted for ever and an expiry timer looped

**Found by** the tester of the relay's leads (a model).

**Symptoms.** With 10 ms for each read, a move copied its first chunk every 18 s and never the second. With 2 ms, an overdue message was
not expired, while the relay read 85 MB a second.

**Causes.** An export counted its idle timeout from the start of the handler that read the chunk, so a read of over 12 s ended it. The
expiry handler started a scan at a key that contained the current millisecond, so the rows that were loaded for it never matched its repetition.

**Fixes.** The idle time counts from the first tick after the request. A bound on a chunk's rows would only have moved the threshold, and
slowed every move of small rows. The scan starts at a key that is derived from the timer's due time, which a repetition does not change. No other
scan starts at a key that depends on the time.

**Cost.** An abandoned export lasts one tick longer, and a late expiry timer may fire once more.

**Tests.** `moves::time_to_read_a_chunk_does_not_count_as_the_silence_of_its_destination` in the simulator, and the scripts
`move-slow-reads-restart-move` and `relay-slow-reads-stall-expiry`. Only the latter covers the expiry timer, because the simulator's
cache misses are random and not by key.
