# L17: `account recover` can leave delivered mail behind (partly fixed)

**Found by** users' reports and a model that read the project's records.

**Symptom.** After a recovery the timeline starts empty. Unread messages, whose senders have seen `delivered`, stay in the former home's archive.

**Cause.** A claim transfers no data.

**Fixed.** [Five cases](bug-recovery-claims-despite-possible-move.md) in which a move was possible and was given up or not tried.

**Still open.** No fix was built for these:

- A first `account recover` from a home that the user chose and that answers is still a claim. Moving first is a small change in
  `recovery.rs`, but it removes the only way to leave a hostile home at once and without importing its data, so it needs a new option.
  The released manual promises a new incarnation here, and tests and scripts rely on that.
- With `--key-file`, no remaining device could decrypt the mail. After a takeover that is over an hour late, the claim has already committed.
- A sender's home or a device that cannot reach the directory keeps using the former home, and archived mail appears after later mail.

**Test.** The script `recovery-from-answering-home` shows the first open case.
