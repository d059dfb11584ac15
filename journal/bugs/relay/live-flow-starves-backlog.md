# H4: a live flow that filled a link stopped all backlog

**Found by** the core tester (a model).

**Symptom.** Messages had waited for a peer's restart of one second. While a later flow filled the link, none of them was delivered in 45 s.

**Cause.** Backlog may send only while less than three quarters of the window is outstanding, and live traffic kept all of it full.

**Fix.** The link counts the live bytes that pass while backlog [waits](partition-starves-others.md), less three for each byte of backlog.
At 768 KiB it refuses live traffic until backlog has had a turn. Counting each class's outstanding bytes was not possible exactly: a `Credit`
frame has one total, and the receiver completes live deliveries first.

**Cost.** Live traffic that alone would fill a link gets three quarters of it while there is backlog.

**Test.** `shares::tests::backlog_gets_a_quarter_of_a_link_that_live_traffic_fills` in `vireo-link`.
