# Ephemeral messages

**Problem.** A typing indicator was an ordinary message: two relays and every device stored it, and it woke phones.

| Option | Why not, or why |
|---|---|
| A message with a very short deadline | It still costs both relays a commit and a position, and each device an fsync. |
| A new frame, encrypted in the Olm sessions | Each step of a ratchet must be durable on both sides. It can also overtake unread messages, and a ratchet keeps only 40 skipped keys, so those would need repairs. |
| An envelope as the frame's content | A relay could append it to the timeline, where its key would pass the flow's real messages. |
| **A signed record in its own domain, encrypted for the identity keys** | No write anywhere. It has no forward secrecy, which a typing indicator can do without. |

The relays verify no signature: the sender's home knows the device from its login, and the receiving device verifies. Each home asks its partition once,
without a write, whether the account is closed or has blocked the sender. The answer waits for the partition's next commit, so for a mirror's round trip. At most 16 checks wait
for one recipient, and further messages are dropped: a review found that a peer could otherwise fill the request queue of that account. A dishonest relay can name another sender to pass a block; the device then drops the message.

Nothing redirects an ephemeral message after a move. The sender fetches the recipient's device list each minute, and that query corrects its home's route.
Links and sessions drop these frames long before they would drop or delay a delivery.
