# Senders could not connect while viewers dialled faster than a gateway accepted

**Found by** a run of real processes. A starved gateway was offered twice what it could serve, by viewers who dial whenever no connection is idle. It lost 9 to 11 of 152 uploads, in three runs.

**Cause.** The kernel's queue of connections was full, and it drops every SYN alike. ffmpeg dials for each file.

**Fix.** On Linux, each HTTP port has a second socket with a queue of its own. A classic BPF program sends the SYNs of the last 1,000 to 2,000 addresses that have shown a stream key there. That needs no privilege. The port is shared only once it is bound, so a second gateway still finds it in use.

| Option | Result |
|---|---|
| [Give accepts more of the CPU](../../decisions/overload/newest-first.md#what-is-left-and-what-failed) | Lost 11 and 17 |
| **A queue for known addresses** | **Lost none, in two runs** |
| A port for senders | Every encoder's URL would have to change |
| A filter that drops `GET` before the handshake ends | Not built. It would cover new senders too, but not HTTPS |

**Test.** `TestAKnownSenderConnectsThoughViewersHaveFilledTheKernelsQueue`.

**What is left.** Nothing in a SYN tells a new sender from a viewer. So one that this gateway has not seen, or that shares a proxy with the viewers, still waits with them. `TestASenderCanConnectThoughViewersDialFasterThanTheGatewayAccepts` stays marked for that.

**Cost.** Those ports no longer offer Multipath TCP. Another process of the same user could join them on purpose.
