# Device connections

## Problem

The largest relay has 300,000 online devices, nearly all idle, and the goal is 10 KiB for each. A
device that stops reading must cost bounded memory and must not delay a partition.

## Memory

Reading the sources gave the budget before any code was written. rustls 0.23 keeps a 4 KiB read
buffer for each connection, besides its keys and state. That leaves a few KiB for the rest.

| Option | Finding |
|---|---|
| tungstenite's stream, which axum also uses | It reserves a whole message in its read buffer and keeps its buffers. A device that once uploaded prekeys or sent a large message would hold that size until it disconnects. Read, not built, so it has no measured figure. |
| Reassembly on tungstenite's `FrameHeader`, with buffers that are freed when empty | Chosen: about 100 lines, tested against tungstenite as the client. |
| rustls's unbuffered API | Would remove the 4 KiB buffer, but replaces tokio-rustls with a TLS driver of our own. Not built. |

The connection also drops hyper's buffer after the upgrade, runs in a new task, and boxes the login
and close futures. These were written together, so they have no separate gains.

The first measurement was 12.9 KiB, and it registered one account for each connection. The same
set-up later gave 11.9 KiB, after unrelated changes on main, so take about 1 KiB as the uncertainty.
With existing accounts it is 9.5 KiB: the rest is the accounts' rows in the write buffer and caches.
A 64 KiB request on every connection leaves 0.1 to 0.3 KiB behind.

## Slow readers

A channel of entries for each device either blocks the partition or drops entries when it is full.
Instead, a partition appends the encoded entry to the session's buffer only if it is the next
position and less than 256 KiB wait. Otherwise it notes the newest position, and the connection
reads pages from storage at the device's pace. Stored and live entries are then one mechanism.

A page is applied in the partition's output order, not when the connection's task wakes. Otherwise
the entries appended in between would be missed each time, and a busy recipient would never return
to direct pushes.

## What other software found

- schemathesis: the document gave `u64` fields the format `int64`. utoipa's switch for unsigned
  types then wrote `u-int64` and no maximum, so the first fix changed nothing that a validator
  reads. The document now states the maximum.
- schemathesis: JSON Schema counts `5.0` as an integer and serde does not. Bodies are normalized.
- A pattern cannot express the ids' checksum, so every generated id was refused and the handlers
  were never reached. The test now draws ids from valid ones.
- The test of `doctor` on a full disk failed, because writes got ENOSPC while `statvfs` showed free
  space, as under a quota. The store now reports no free space while its writes fail.
