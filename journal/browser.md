# The browser package

No browser could connect. A spike against ae6e30d had run the Rust library in Chromium, without revocation, recovery or a second tab.

## One interface for Python and TypeScript

| Option | Why not |
|---|---|
| A second crate with `wasm-bindgen` wrappers | Repeats 70 calls and 25 records, while three features were adding more |
| UniFFI's C interface in WebAssembly, with a generator for TypeScript | Its metadata reader takes native libraries only, and it needs a second serializer in TypeScript |
| **Macros with UniFFI's attribute names** (`vireo-typescript`) | Chosen: 350 lines. `vireo-ffi` compiles unchanged, and the addresses appeared in TypeScript with a rebase |

## Size

The limit is 1.5 MB compressed. The spike had 1.5 MB with gzip and 1.1 MB with Brotli, before groups, edits, addresses and attachments.

| Step (each includes the earlier ones) | Module | gzip | Brotli |
|---|--:|--:|--:|
| `opt-level = "s"`, LTO | 6.69 MB | 2.55 MB | |
| `"z"` and one code unit for the workspace's crates; SQLite without FTS5, R-tree and sessions | 4.79 MB | 1.96 MB | 1.46 MB |
| The same with `wasm-opt -Oz`, which is not used: 40 s of CPU and another tool | 4.53 MB | 1.94 MB | |
| One instance of the transaction, task and call wrappers for all result types (`platform::erased`); no `tracing` | 4.10 MB | 1.71 MB | |
| With attachments | | 1.84 MB | 1.39 MB |
| `--max-store-memcpy=1`, so that LLVM does not unroll copies. No time changed measurably | 4.08 MB | 1.66 MB | |
| Not used: dependencies at `"z"` too, with SIMD | 4.03 MB | 1.64 MB | |
| Not used: functions sorted by name with `wasm-opt`, for gzip's 32 KB window | | 1.57 MB | |

**With gzip the limit is missed.** What remains is flat: SQLite has 0.76 MB of the code, and the largest function 43 KB.

Each call site had its own copy of five nested futures, and of their destructors.
SQLite's `OMIT` options were dropped: the prekeys need its JSON functions, and a missing function would fail only at run time.

## Batching

A worker has one thread, and gets each frame as a task. In the spike each frame became a commit (85 s for 10,000 messages) until a 2 ms timer
collected them. Here `spawn_blocking` first lets the waiting events run, so what arrives during a transaction shares the next one, without a timer.

## Attachments

Each `FileReaderSync` read and each `new Blob` is a round trip to Chromium's main process: 44% of an upload's time and 30% of a download's, on a loaded machine.
Buffers of 4 MiB took 200 MB from 20 to 13 s up, and from 11 to 10 s down, in runs at different times.

SHA-256 and ChaCha20-Poly1305 in WebAssembly then took about half of the worker's time. Web Crypto has no ChaCha20, so chunks now use AES-256-GCM on every platform, and the
browser's hashes and cipher are Web Crypto's. The format was unreleased. CPU time of the worker's thread for 200 MB, in one run each at a load average of 150:

| | First pass | Second pass and upload | Download |
|---|--:|--:|--:|
| `ring` in WebAssembly | 2.0 s | 4.4 s | 4.7 s |
| Web Crypto | 0.8 s | 2.9 s | 2.4 s |

A profile of the rest shows Chromium's own calls, one of each for every chunk of 64 KiB: `send`, `encrypt` or `decrypt`, `digest`, the blob's reads, and `postMessage`.
The jobs no longer start with a message to the event loop; that gain was not measured. The benchmark's transfers no longer run under Playwright, which has the browser
report every WebSocket frame.

## The directory

A browser cannot open the directory's TLS connection.

- A byte tunnel through a relay would keep the protocol, but needs rustls in the module, and takes one of the directory's 4,096 device connections for each browser.
- **Forwarded requests**, signed with a nonce, share the relay's connection. They cost the directory one signature each.

A signature stops a lie, but not silence. A profile knew only its home, so after a takeover a browser would never have found its account.
It now stores 8 relays from the directory's own list. A request tries the next one after a failure, or after 400 ms and five round trips.
Forwarding is off in native clients, which then depend on no relay at all.

## Tabs

The VFS needs exclusive file handles, so one worker has the profile. A `SharedWorker` cannot have such handles. Each tab therefore starts a worker that waits
for a Web Lock, and calls travel on broadcast channels. A second lock for each tab tells the leader when to drop that tab's calls.

Generated idempotency keys would make every send repeatable after a leader's end. They were rejected, because a key stays in the profile with a hash of its content.

A test showed that Chromium still accepts writes after the site's data was cleared: the client acknowledged messages that it had not stored. The leader now checks its directory each second.
The first fix restarted the worker, and its calls hung: after the clearing, the page and a new worker have separate sets of Web Locks. So workers hold all locks, and a clearing closes every client.

A second reader (a model) found that the check missed a directory that another tab had created again within that second. That tab even got the cleared account from the old
leader. Each leader now writes a marker with its id, and checks it also before it answers a new tab. A new leader announces itself before it loads the module, because
the calls that are sent to its predecessor meanwhile fail.

## Development certificates

Chromium has no Ed25519 certificates, and a self-signed P-256 one needs a click for each relay's port. So the relays of `vireo dev` also accept plaintext from loopback.

## Open

Attachments have no figure from an idle machine since the use of Web Crypto. At a load average of 150, 200 MB took 9.3 s up and 4.9 s down, against 10.9 and 7.6 s before it and a target of 2 s.
