# L18: a relay whose mirror is not a relay was not taken over

**Found by** an earlier operator tester (a model).

**Symptom.** A relay that was mirrored on a directory node vanished, and its unread messages stayed unreachable although a complete copy existed. With a standalone mirror, nothing happened until `take-over --exporter`.

**Cause.** Only a mirror that is a relay could become the exporter. The key of a segment on a directory node was never deposited, so that the node cannot read what it stores.

**Options.** Depositing that key and choosing any running relay is ten lines. It would break two promises: that a mirror cannot read its copy, and that an exporter consents.
The directory also does not know the relay's blocklist. Encrypting each segment's key for the exporters would need a new deposit of every key whenever they change.

**Fix.** Each relay asks up to three near relays for a signed offer, and stores the offers at the directory. Keys of segments on directory nodes are deposited under a mask.
The mask key is inside each offer, encrypted by that exporter for itself, so it keeps no state. Neither the directory nor the exporter can read a copy alone.
A relay of an earlier release closes the connection at the request, and so is never chosen. A repair restores the offers from the snapshots.

`drain` and `decommission` now also name a relay whose takeover needs this one as its exporter.

**A failed attempt.** The first version waited for the survey of mirrors. The reproduction killed the relay before it had any offer. A start now asks at once, and is not `protected` before that.

The tester of this fix (a model) found two gaps. The segments that an earlier release had written on a directory node had no deposited key, so the export called an intact copy damaged. A start now deposits
those. A fallback exporter that blocked the relay after its offer was never replaced; it now declines. The scripts are `takeover-upgraded-relay-takeover-lacks-key` and `takeover-blocking-fallback-exporter-stalls-takeover`.

**Cost.** Three handshakes and up to three directory reads a minute for each relay, and up to 800 bytes in its snapshot. `mirror_host.max_relay_count = 0` no longer keeps a relay from being an exporter.

**Tests.** `fallback_exporter_is_chosen_unless_…` and `only_fallback_exporters_export_from_a_directory_node` in `takeover_tests.rs`, and `mirrors::takeover::relay_on_a_directory_mirror_…`.
The rules of sealing and epochs are unchanged: `take-over --exporter` could already name any relay.
