# A revoked device could decrypt with the keys that it had inherited

**Found by** a reader of the project's records (a model).

**Cause.** A link copies the approver's identity key, prekeys and sessions, so that the new device reads what senders with a stale list encrypt. All of them stayed in use after a
revocation. A revoked device cannot log in, so it needs the home to give it the envelopes.

**Fix.** After a revocation, each device with the account key lists a new Olm identity key. Both ends stop sending on the sessions of a replaced key, also on one that arrives later.
No format changes: the list has always carried that key, and released clients take it from there.

| Rejected | Why |
|---|---|
| The approver replaces its prekeys, and senders start new sessions | That same home can keep handing out the old signed prekeys |
| Each prekey names the list version from which it is valid | It changes a signed record that released relays and clients decode |
| Inherit no keys | Each unread message would need a repair, and so its sending device |
| A random new identity key | A backup from before the revocation could start no session, not even for a repair. The key is derived from the signing key instead |

**Cost.** A new session with every contact after a revocation, and one more list version for each further device with the account key. An undecryptable first message is tried with up to 17 keys.
A new device of 1b487a5 inherits only the current key, so it needs a repair for an unread message to an earlier one.

**Limits.** Nothing protects a sender whose list lacks the new key: the home withholds it, or the approver has not run since another device's revocation. A sender of an earlier
release continues its session until its process ends or the approver replies.

**Test.** The module `crypto::tests::revocation`, and `client::devices::revocation_replaces_identity_keys_and_an_earlier_backup_needs_no_repair`. Without the replacement, all fail except the one
that reads messages for earlier keys. `revoked_device_cannot_decrypt_with_inherited_keys` had set the list's flag itself, and now revokes through the library's function.

**The other half** of the report is [fixed](../library-settings/recovery-undoes-revocation.md) too: a device that `recover --key-file` has replaced can no longer return through a recovery.
