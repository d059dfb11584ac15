# The packets of devices

## Problem

The largest relay and a fleet's machines are limited by their packet rate, of which devices take half. The target is 6 packets for each message in or out, against the 9.8 of `ae6e30d`.
Both refer to `network-limit-collapse --control`: 12,000 devices, three peers, 200 messages/s each way and an MTU of 1,500. Counters in its router, for 40 s, one run each:

| Packets for each message | Before; busy machine, debug build | After; the same | After; idle machine, release build |
|---|---|---|---|
| To devices: data; bare ACKs | 1.71; 0.75 | 1.67; 0.46 | 1.68; 0.44 |
| From devices: data; bare ACKs | 1.30; 1.69 | 1.27; 1.68 | 1.28; 1.68 |
| Peers and mirrors: full-size packets; other data; bare ACKs | 1.24; 2.13; 0.74 | 1.24; 1.91; 0.76 | 1.44; 2.26; 0.94 |
| Total | 9.5 | 9.0 | **9.7** |

Only the first row's change is a gain. The third follows the number of commit groups, which is higher on an idle machine. The first column's link was limited to 15 Mbit/s, and the others' to 1,000.

## What was built

Linux acknowledges at once on a new connection, and again after any delayed ACK has timed out. An `Acknowledge` has no immediate response, so it caused that timeout, and the device's next request got an ACK and then its response.

| Change | Own gain |
|---|---|
| After a request whose response waits, the relay sends its ACK itself and keeps the next ones delayed | 0.3 packets a message, for two system calls |
| Both sides delay their ACKs from the start of a connection | A start of `timeline --follow` has 4 packets without data, of which 2 are SYNs, instead of 7 |
| The library's `Finished` shares a packet with its upgrade request, so the relay's tickets share one with `Hello` | With the previous row, that start takes 17 or 18 packets instead of 22 to 24, in five runs each. It includes the library's first requests. |

## What stands in the way

Devices alone take 5.1, and the full-size packets 1.4, which only fewer bytes remove: mostly the commits of this relay and of the peer that it mirrors. So 6 is out of reach at this load even with no other packet between relays.
A device has a message every 30 s, so nothing shares a packet, and each frame to it costs its ACK. On a busier relay they do share: the largest takes 2.6 for each message at 13,000 messages/s each way.

| Not built | Estimated gain | Why not |
|---|---|---|
| `Acknowledge` waits for the next ping | 0.7 | Wake-ups expect it within 5 s. A new device, and a restored profile, may read what is not acknowledged. |
| An idle device acknowledges at once, with its ACK | 0.35 | It needs the first change on the device, where an early ACK would cost a closed loop a packet for each request. |
| The relay sends a heartbeat, which only TCP answers | 0.5 | A dead device behind a proxy would stay connected. |
| Outcomes only on request | 1.0 | Conversations show them. |
| `Subscribe` follows `Login` in its packet | One for each login | The login runs outside the task that owns the subscription. |
