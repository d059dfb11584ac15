# A revoked device can decrypt with the keys that it inherited

**Found by** a reader of the project's records (a model). It is not fixed: `revoked_device_cannot_decrypt_with_inherited_keys` is expected to fail.

**Cause.** A link copies the approver's prekeys and sessions, so that the new device reads what senders with a stale list encrypt. A revoked device cannot log in, so it needs
the home to give it the envelopes.

| Option, not built | Why |
|---|---|
| The approver replaces its prekeys, and senders start new sessions | That same home can keep handing out the old signed prekeys |
| Each prekey names the list version from which it is valid | It would work for senders that know of the revocation, but changes a signed record that released relays and clients decode |
| Inherit no keys | Each unread message would need a repair, and so its sending device |

**The other half** of the report is [fixed](bug-s10-recovery-undoes-revocation.md): a device that `recover --key-file` has replaced can no longer return through a recovery.
