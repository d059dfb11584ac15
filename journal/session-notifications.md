# Notifications share a write

## Problem

Socket writes to devices took 8% of a busy relay's CPU. `Resolved`, an acknowledgement and its reply each had their own write,
TLS record and receipt, although usually nobody waits for them.

## Options

| Option | Result |
|---|---|
| Always delay them | Slows `send --wait`, and any program that waits for each response, by the whole delay. |
| The relay infers whether the device waits | It can learn that only by delaying one. |
| A new acknowledgement without a reply | Earlier relays refuse it, so the library would need both paths. |
| **The device opts in, and marks requests with id 0** | Chosen. An earlier relay refuses the opt-in and answers everything at once. |

The library opts in after four statuses that no caller has waited for, and never once one has. The connection's task sets its
timer while it handles the submit, so holding a frame wakes nothing.

## Measurements

`comparison/busy.toml` at 1,200 messages/s each way, all variants at the same time on the same cores, three runs. The figures are `writev` calls of relay 0
for one message in and one out, links and mirrors included.

| Variant | Writes | Own gain |
|---|---|---|
| Immediate | 1.76, 2.01, 1.14 | |
| All three wait up to 1 s | 1.33, 1.70, 1.04 | 24, 15, 9% |
| The acknowledgement's reply has no deadline | 1.17, 1.63, 1.19 | 12, 4, -14% |

The machine's load average was above 100. CPU time varied from 256 to 409 µs without a pattern, so the gain in CPU time is not established.

## What was not worth changing

- rustls reads 4 KiB at a time, which suggested a read-ahead buffer. All `recvfrom` calls together took under 2%.
- Copies took 9%, but no caller had more than 1.2%. Frames are now encoded directly into a buffer of the right size; that gain was not measured.
