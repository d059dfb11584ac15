# An event loop for each partition

Problem: each message passed through a socket task, a channel, the partition's task, a second channel and another socket task, with a
`Notify`, a `select!` and often a timer at each step. A prototype of the whole relay priced Tokio's tasks and channels at 13 to 19 µs for each
exchange, on a base of 69, and a tick inside Tokio had gained nothing.

## Design

Each partition has a thread with its own `epoll` instance. A task is a state machine with one `poll` function. A tick runs the ready tasks
in five stages: release, link reads, devices, link writes, batch. Tokio keeps the handshakes, HTTP, the directory and the mirrors.

| Question | Options | Choice |
|---|---|---|
| Who owns a session's queue? | The loop alone; or a lock, as before | The lock. It is uncontended, and key queries, placements and the end of a term still answer from other threads |
| How is a task woken? | Indexes in thread-local lists; or `std::task::Waker` | The waker. Tickets, cold loads and the login are then polled as the futures that they already are. Waking a running loop pushes an index |
| Who writes a link? | The loop that reads it; or any | Any. With one owner, each frame of another partition would cost a wake-up or wait for a tick. All loops release when a group is durable and write links last, so one write usually has the frames of all |
| The link to the relay itself | A pipe and the codec, as before; or none | Frames are handled as they are, within the same credits |
| When is the next tick? | Fixed; above a measured load; or in proportion to the last batch | 250 µs for each input but the first, up to 4 ms. That has no mode and no state, and is zero for a quiet relay and for a lone client |
| All partitions of a quiet relay on one thread | | Not built. An event wakes only the loop that it concerns, and the median relay has one core |
| A read that blocks | | A batch ends after 20 ms and keeps its other inputs. Cold keyspaces already load on other threads |

The loops lose work stealing. A saturated partition now also delays its own devices' pings, and the links that its loop reads, by one batch.
