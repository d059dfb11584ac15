# The client's layers

**Problem.** 17 of the library's 34 top-level modules formed one import cycle, which included `profile/` and `crypto/`. Groups,
attachments and a browser build would each have joined it. The causes were few:

| Cause | Example | Change |
|---|---|---|
| Wire types lived beside the code that used them first | `profile` stored `crypto::payload::Notice`, which held `former_homes::Archive` | `payload/`, `peer`, `draft`, below storage |
| A file held a transaction's rules and the task that runs them | `repair/recipients.rs`, `block_history.rs`, `pending_approvals.rs` | The rules stay; the tasks moved to `reviews/` and `maintenance/` |
| `Client` and `Context` shared one file, and every module added methods to both | `profile/contacts.rs` implemented `Client` | `context/` is below the tasks, and every method of `Client` is in `client/` |

**Options for the check.**

- *Separate crates* let the compiler check, but each `pub(crate)` item of storage would become public, and the orphan rule forbids the
  inherent methods on `Context`.
- *A search for `use crate::`* misses the calls of inherent methods, which need no import. After the imports were acyclic, the inbox still
  called `store_login_devices` of `maintenance`.
- *Chosen:* `tests/layering.rs` parses the sources with `syn`, and follows paths, the root's re-exports and the methods of both shared types.
  It found that call. It recognizes a method by a receiver named `self`, `context` or `client`, so a call through another name escapes it.

No behaviour changed. The rules (`repair`, `reader`, `conversations`) now take only a `Connection`, which is what a simulator of the client needs.
