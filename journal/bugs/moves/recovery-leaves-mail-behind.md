# L17: `account recover` left delivered mail behind

**Found by** users' reports and a model that read the project's records.

**Symptom.** After a recovery the timeline starts empty. Unread messages, whose senders had seen `delivered`, stayed in the former home's archive
unless the user fetched it on each device, and then they followed later messages.

**Cause.** A claim transfers no data, and no device remembered where the data was.

[Five cases](recovery-claims-despite-possible-move.md) in which a possible move was given up were fixed first. For the rest:

| Option | Why not, or its cost |
|---|---|
| Always move first | Removes the only way to leave a hostile home at once and without importing its rows. The released manual promises a new incarnation. It does not help if the home returns after the claim. |
| The new home appends the archive | [Rejected earlier](../../recovery-from-a-silent-home.md): a former home could repeat entries. |
| **Each device reads the archive by itself** | Needs the former home to answer at some time |

**Fix.** `former_homes.rs` in the library. The write that stores a route of a higher incarnation also records the previous home. `recover_at` reads its archive before it returns,
and every other device before it stores the new incarnation's first entry, which keeps the order. A failed attempt is repeated by `synchronize` and by a timer. It works with former homes of every release.

Because a claim against an answering home no longer loses mail, a standby home that withholds the account gets 30 s instead of an hour.

The tester of the fix (a model) found three regressions. A restored profile stored an archived message behind its application's cursor, or showed a read one again; it now reads only
[what its device has not read](../library-recovery/restored-profile-ignores-archive.md). And the pages used the disk space that the profile reserves for deletions.

**Cost.** A silent former home delays each attempt's caller by 3 s, and a slow one by up to 20 s. It sees the devices' addresses for up to 750 attempts.
`fetch_archive` now usually returns 0.

**Still open.**

- With `--key-file`, only the replaced devices have the keys of the unread messages, and [can read them](../library-recovery/removed-device-cannot-fetch-archive.md). A sender that runs the library reports them as failed.
- If the home never returns and its takeover starts only after the claim has committed, the archive exists only on the mirror. That is [open](../library-recovery/late-takeover-leaves-archive.md).

**Tests.** `client::archives`. The scripts `recovery-from-answering-home` and `move-recover-from-standby-home-waits` pass. Five tests of repairs had used this bug
to lose a message; they now destroy or stop the former home, and assert the same.
