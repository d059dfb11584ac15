# Bulk sending deleted the session of an unread reply

**Found by** the clients tester (a model): after 260,000 further messages to Bob, Alice could not decrypt his earlier reply.

**Cause.** A sender starts a session every 1,991 unanswered messages, and a profile kept 128 with each device.

**Fix.** The sessions on which a device has sent have their own limit of 16,384, or 32 million unanswered messages. The 128 now bound only what a peer can create.
Evicting once the timeline is read was rejected: a peer that reads slowly replies on an old session later.

**Cost.** More sessions stay in the profile, for up to a year. An index keeps their lookup independent of their number.

**Test.** `crypto::tests::new_sessions_do_not_evict_the_session_of_an_unread_reply`; `library-bulk-send-evicts-session-of-unread-reply`.
