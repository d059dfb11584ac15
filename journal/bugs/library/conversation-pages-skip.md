# A11: paging through a conversation skipped queued messages

**Found by.** The library tester (a model).

**Symptom.** If a page ended among queued messages, and the device sent them before the next page, the older ones were never listed.

**Cause.** The next page continued below the provisional key, and the real keys were above it.

**Fix.** Each sent message records its outbox row (profile format 6). A page after a provisional key starts at the newest message of an
earlier row, and omits those of later rows.

**Cost.** One more update for each sealed message.

**Test.** The script `library-conversation-pages-skip-queued-messages`.
