# A damaged timeline entry made a session reconnect without end

**Found by** a model, by reading.

**Cause.** Any refusal of `Subscribe` ended the connection, and with it the device's unanswered calls and submits. `data_damaged` lasts until the relay is repaired.

**Fix.** The session keeps the connection, sets `last_error`, and subscribes again every 2 s.

**Test.** The end of `disk_faults::flipped_bit_in_a_stored_message_is_reported_and_does_not_affect_the_others`.
