# A repeated `import_key` skipped messages

**Found by** a model that read the fix of an [interrupted creation](../python-and-cli/repeated-creation.md).

**Cause.** Each call moved the cursor to the last entry that any device had read. After an interrupted call had listed the device, that skipped the messages since, without an entry.

**Fix.** The cursor and the time of the addition are stored only while the device is not listed. There is no cost.

**Test.** `client::interruptions::repeated_import_keeps_the_messages_since_the_device_was_listed`.
