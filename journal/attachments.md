# Attachments

A message holds at most 244 KiB. A 200 MB video that an application split by hand took 22 s, delayed the next text by 12 s,
and grew each of three profiles by 200 MB.

## Cryptographic design

The file is split into chunks of 64 KiB. `H` is SHA-256, and each use has its own domain string and fields of fixed length.

```text
chunk_digest[i] = H(plaintext[i])
digest          = H("vireo/attachment-digest/1" ‖ length ‖ chunk_digest[0] ‖ …)
key             = H("vireo/attachment-key/1" ‖ salt ‖ digest)            salt: 32 secret random bytes
id              = H("vireo/attachment-id/1" ‖ owner ‖ key ‖ digest ‖ length)[..16]
ciphertext[i]   = AES-256-GCM(key, nonce = i, associated data = id, plaintext[i])
descriptor      = {owner, key, digest, length, expires_at, name}         inside the message's encrypted content
```

An upload reads the file twice. The first pass computes the digests, and so the key. The second compares each chunk with its
digest, in the same buffer that it then encrypts.

| Threat | Why it fails |
|---|---|
| Nonce reuse: the file changes during an upload, between two attempts, or after a restore of the profile | The key is a function of the content, and a chunk that differs from the first pass is never encrypted. One (key, index) therefore has one plaintext, whatever the profile has stored or lost. |
| A relay swaps, repeats, truncates or extends chunks | The nonce is the index, and the descriptor's length fixes the number of chunks and the length of each. |
| A group member, who has the key, forges chunks together with a relay; a sender shows members different files under one descriptor (GCM does not commit to its key) | The recipient compares `digest` before it commits the output. Until then the bytes are only in the partial file. |
| A sender names the id of another attachment, so that `attachment download ID` fetches its file instead | The id is not transmitted. Each device computes it from the owner, the key, the digest and the length. |
| A relay confirms a guessed file | It sees only the id and the ciphertext, which depend on the salt. |
| A stolen profile decrypts the file of a deleted message | Only messages hold descriptors. The row that resumes an upload has the salt and a hash of the digest, so it yields the key only to someone who has the file. It is deleted when a message refers to the upload. |
| The owner's home learns who downloads | A device asks its own home, which sends only (owner, id, index) over the peer link. |
| A name such as `../x` | No call derives a path from a name, and decoding reduces a name to one harmless path component. |

With an idempotency key, the salt is `H("vireo/attachment-salt/1" ‖ device seed ‖ idempotency key)`, so a repeated `vireo send --key`
uploads nothing twice. That salt stays derivable from the profile, so its thief can confirm a guessed file until the home deletes it.

Relays see the owner, the exact length, the times of uploads and downloads, and which relays download. The recipient's home also sees which account does.
The id lets anyone in the federation fetch the ciphertext. An envelope shows that its message has attachments: that flag is out of band, so
that no user's text is ever parsed as a descriptor.

Rejected:

- **A random key, stored for the resumption, with the index as the nonce** (the first design). It is safe only while stored digests of the sent
  chunks are durable before each chunk leaves, which a restored profile breaks.
- **Random nonces, in one pass.** They cannot repeat, but a resumed upload of a changed file would mix two versions, and finding that needs the same digests.
- **A key from the content and the device's seed alone.** It needs no stored row, and a file that is sent twice is stored once. But an earlier recipient
  could then see that the file was sent again, and deleting one message could delete the file of another.

## Storage and transfer

| Decision | Reason | Rejected |
|---|---|---|
| Chunks are rows of the owner's account | Mirrors, moves, takeovers, restores and erasure then need no second mechanism. | A blob store beside the database |
| 64 KiB, not the first design's 256 KiB | A text waits for one chunk on a slow link, and a reset loses the chunks in flight. | |
| An upload's state is up to 256 ranges | Chunks overtake each other on the way to the commit. | A count of chunks, which needs their order |
| The delay-based window of [bulk copies](bulk-copies.md), on the device, on each peer link and before a relay's commits and reads | A fixed window either leaves a long path idle or fills the queue of a slow one. One limiter for each relay also bounds the sum of all transfers. | A fixed window; a fixed rate alone |
| A second connection for files of several chunks | Priority in a send queue does not reorder a socket's buffer. | |
| An upload is refused with `moving` during an export | Chunks that arrive during the copy would be left for the fence. | Sending them after the fence, which needs a state that spans two relays |
| A drain moves accounts with attachments last, in at most half of its window | Otherwise a few large accounts occupy the window. | |
| One sweep timer for each account | An archived account must expire its attachments too. | A timer for each attachment |

Mistakes that the tests and the benchmark found:

- The sweep ran at most hourly, so a short retention was not kept. That floor now applies only above 256 attachments.
- `vireo send` of 1 GiB had a peak RSS of 77 MiB, of which 45 MiB were there for 10 KB. Transparent huge pages took 26 MiB, and a
  blocking thread for each of the window's 30 chunks another 8 MiB. User commands now disable the former, and a transfer has three threads.

Deleting 500 MB reduced an idle relay's tables from 390 MiB to 1 MiB within 35 s, and its mirror's copy from 494 MiB to 4 MiB. The 187 MiB of the relay's
log stay for reuse. No test asserts these sizes; the tests assert that the rows and the quota are freed.

A download's single `fdatasync` delayed texts by 235 ms on a shared disk, so it now syncs every 16 MiB.

Open: in one run of `c655a860`, `vireo send` uploads 95 MB/s, the library 100 and Python 106; three runs with profile-guided optimization had 113 to 124. In that run, the
machine's CPUs waited 31 s for the host's within 75 s, and 2 s in Python's. The run does not separate that from the build.
