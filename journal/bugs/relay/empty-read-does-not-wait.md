# H29: an empty long poll returned at once after trimming

**Found by** the core tester (a model).

**Symptom.** A new HTTP device of an account whose entries had been dropped made about 3,500 empty reads in 4 s.

**Cause.** The handler waited only if the cursor was the timeline's last position.

**Fix.** It also waits if the page is empty, unless `limit` is 0 or the timeline is an archive. There is no cost.

**Test.** `client_api::read_waits_if_the_entries_after_its_cursor_were_dropped`.
