# Unread messages stay behind if the takeover follows the recovery

**Found by** a reader of the project's records (a model).

**Symptom.** The recipient has a `reset` entry, and gets the message only when its sender runs again and offers it, as after the loss of an unmirrored home.

**Cause.** The only archive is in the mirror's copy, and an exporter answers no device.

**Fix.** Open, and none was built. An exporter keeps the store only during the takeover, so it would have to transfer the archive to the new home, with a new peer message and a second kind of import.
With the default delays, a recovery waits for the takeover instead.

**Test.** `library-late-takeover-leaves-archive` is expected to fail. Its control shows the resend.

Status: not reached
