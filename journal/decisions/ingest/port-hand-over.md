# An ingest process passes its TCP sockets on, and pins its SRT callers

**The problem.** Gateways could be upgraded under a live encoder, but the ingest process could not: a restart dropped every encoder, and ffmpeg does not redial.
Passing live connections would mean serialising TLS, SRT and the segmenter. So the old process keeps them, and only the ports move.

## TCP

| Option | Verdict |
|---|---|
| `SO_REUSEPORT` | Not built. Connections that wait in a closing socket's queue are reset, and a second process that is started by mistake gets half of the encoders |
| The old process starts the new as its child, on a reload | Not built. systemd kills the whole unit when its main process crashes, so a bad release would take the old one's encoders too |
| Socket activation | Not built. It needs systemd, and does not tell the old process to stop accepting |
| **The sockets pass over an abstract Unix socket, named after the node** | Chosen. The queue is the same one. The name is also the lock that refuses a second process. Each process is a unit of its own |

The ops port passes likewise, and the old process closes its idle connections there. The successor takes nothing until it has reached a gateway.

## SRT

All callers share one UDP socket, which gosrt opens itself. [A model](port-hand-over.steer.patch) ran three generations with 25 callers each, at 400 packets a second. The first then exits, and the rest run for 1 s more. Three runs:

| Option | Packets lost by the first, second and third | CPU in 3 s with two generations, with the senders' |
|---|---|---|
| A second address | 0, all, all. Encoders dial the URL that they were given, so it needs a UDP balancer in front | 689 to 717 ms |
| `SO_REUSEPORT`, with a classic BPF program that steers by SRT's socket id | 0, 0, and 3,800 to 4,350 | 664 to 752 ms |
| **A connected socket for each old caller** | 0, 0, 0 | 886 to 971 ms |

The program names sockets by their places in the group, and the kernel moves the last into any hole. That can be mended if the newest process watches all older ones, but not when it crashes itself.
A rollback makes three generations at once. Connected sockets need no agreement: an old process keeps its callers even if its successor dies. They cost about 8 µs a packet, or 0.3% of a core for 4 Mbit/s, and only after a hand-over.

That cost is a relay, since gosrt reads only its own socket. It also has to stop checking each packet's sender, which the kernel now does. Turning that off from the start would let a stranger end a broadcast by guessing one of the live 32-bit ids.
So `srt/private.go` sets it by reflection, at the hand-over.

## What went wrong

- A handshake's cookie is good only at the listener that gave it. The first design dropped new handshakes with a socket filter for 500 ms, so that the old ones could conclude. libsrt asks again every 250 ms, and ffmpeg noticed nothing.
  But gosrt's caller never asks again, and a test that dials every 5 ms failed at once. The cookie's secret now passes to the successor, and the filter and the wait are gone.
- gosrt binds with `SO_REUSEADDR`, which for UDP lets any later process take every packet without an error. The option is now cleared after binding, and set again only for a hand-over.

`TestHandOversLoseNoFrameAndRefuseNoConnection` hands over three times under six ffmpeg encoders. Each had all of its 420 frames listed, and none of 4,097 RTMP connections, 3,643 SRT handshakes and 3,695 health checks failed.
