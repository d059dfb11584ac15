# On a slow link, the commands never read an archive

**Found by** the clients tester (a model), with two unread files of 200 KiB at 64 kbit/s.

**Cause.** A page is stored only as a whole. Its download has its own connection, whose progress nothing saw, so each attempt ended after 20 s and `timeline --former-home` after 30 s.

**Fix.** That connection's progress counts for `transfer_progressed_at`, and extends the first four automatic attempts to 4 minutes. Smaller pages would not suffice: one message can take a minute.

**Cost.** A former home that sends slowly on purpose can delay a device's timeline by 16 minutes in total.

**Test.** `library-slow-link-never-reads-archive`. Its first version failed on 27cefbd, but did not separate the two parts of the fix. It now has a device for each,
and both fail in a build without them.
