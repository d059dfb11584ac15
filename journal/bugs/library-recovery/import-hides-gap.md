# An import hid the gap of a restored device

**Found by** the clients tester (a model).

**Symptom.** An account's only device sends after its backup and is lost. The user imports the key on a second device, and later restores the first.
Its conversation lacked the message, and no entry said so.

**Cause.** The home's highest key reveals a restore only while one device sends. The first device's own `CopiesOmitted` notice exists only if it ran after the import.

**Fix.** An import asks for the highest key before it lists its device, and sends it to the only device in an `OnlyDeviceKey` notice. That device compares it with
the last key that it had assigned when it learned of the imported one. Its current last key would hide the gap if it sends before it reads.

**Cost.** One request and one notice for an account's first import. The account key may now send `GetHighestKey`; a home of an earlier release refuses that, and the gap is then not reported.

**Test.** `client::restored_sender::former_only_device_reports_what_it_had_sent_before_an_import`.
