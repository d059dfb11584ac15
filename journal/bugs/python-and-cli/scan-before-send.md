# On a slow link, an unread message delayed every `vireo send`

**Found by** the clients tester (a model), at 32 kbit/s with one unread message of 240 kB: each command timed out, although its message was delivered.

**Cause.** The scan for requests waits until the outbox is idle. An outbox counted as idle before the login, when it had not yet looked at its rows. After a login of
over a second, the scan therefore went first, and the submit's answer waited behind its download.

**Fix.** The outbox is idle only while it is logged in. A message that is queued during a scan still waits for the page that is in transit.

**Test.** `client::outbox::first_message_on_a_slow_link_precedes_the_scan_of_the_timeline`; `library-unread-entry-blocks-slow-send`.
