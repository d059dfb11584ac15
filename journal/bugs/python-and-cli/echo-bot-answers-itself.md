# The echo bots answered themselves indefinitely

**Found by** the clients tester (a model).

**Symptom.** One message from the bot's own account, such as the note to self of the manual's first example, caused about 130 messages a second.

**Cause.** The reply is a new message to the bot.

**Fix.** The Rust and Python bots skip their own account. Two echo bots still answer each other, which is what they are specified to do.

**Cost.** None.

**Test.** `test_echo_bots_do_not_answer_their_own_account`.
