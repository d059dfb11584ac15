# A restored profile ignored the archives once its device had shown a part of them

**Found by** the developer (a model), as the limit of [an earlier fix](restored-profile-ignores-archive.md).

**Symptom.** A device shows late messages from one archive, and is restored. Those in another archive stay there until their senders run again.

**Cause.** A placeholder does not name its entry, so one placeholder made all reported positions obsolete.

**Fix.** The transaction that queues the placeholders of a page also queues `UnreadArchives` with the new positions. A restored profile uses the last such notice unless a placeholder follows it or is unacknowledged.
Positions only rise, because a restored outbox can repeat an old notice.

**Cost.** One notice for each page of late messages, while an archive is unfinished.

**Test.** `client::archives::restored_profile_continues_after_its_device_has_shown_archived_messages`.
