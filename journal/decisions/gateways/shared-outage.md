# An outage that every gateway has

Replaced in part by [one view of health](one-view-of-health.md).

**Problem.** Gateways kept their encoders while the ledger had no quorum, but all failed `/readyz` at once. The manual's HAProxy then closed every encoder 2.8 s into the outage, and ffmpeg does not dial again.
ffmpeg as a viewer quit at the first 503 for a playlist. A test with real ffmpeg behind HAProxy showed both.

**Decision.** A gateway says no only when another would do better.

- It already asks its peers what they reach. For the money group and each playlist group it now counts how long a peer has reached the group while it has not. At 2 s it is cut off: `/readyz` fails, and reads get 503.
- Until then a plain read that fails waits, with no limit, and is made again when the group is back. So every answer is still confirmed by a leader.
- Blocking reloads keep their 503, which the standard asks for.

| Considered | Why not |
|---|---|
| Serve the last playlist | A gateway that is cut off cannot know that nobody has seen more. It breaks P1 |
| Reuse the count that sends encoders away | That also counts workers. With no worker anywhere, a gateway that was cut off alone would have stayed ready, and held its viewers |
| Poll every 100 ms, for at most 90 s, as the prototype did | 100,000 viewers would wake a million times a second, and a longer outage would still end them |
| Hold only while the group's leader is silent | A read can time out just as the group returns, and that one 503 ends ffmpeg |

**Memory.** A held request already has a connection slot, which the memory budget counts. Half of the slots may be held, so that channels of other groups keep theirs.
With `memory_mb` 2,048, 9,000 requests came during a pause of 65 s. 6,634 were held and 2,366 got 503. Resident memory rose by 210 MB, and the whole gateway took 2% of a core. All were answered 0.4 s after the ledger resumed.

In that run RTMP, encrypted SRT and HLS upload stayed on air, and ffmpeg 5.1 and 9 played on through HAProxy. Its timeout of one minute closed the held request, and ffmpeg dialled again. The manual now gives ten minutes.

**A wrong guess.** The web player was thought to be unaffected. It took the silence for a dead link, and told viewers to check their connection. It now makes one request that needs no ledger before it says so.

**Limits.**

- A gateway that loses [two others](../../bugs/ingest/gateway-lost-with-the-ledger-drops-encoders.md) at the same moment as the ledger takes itself for the small side of a partition, and sends its encoders away. So does one that hears no peer. It cannot tell those from machines that died together, unless it [saw the ledger exit](../../bugs/viewers/last-gateway-refuses-in-an-outage.md).
- A cache has its own timeouts. The shipped nginx gave 504 after 44 s, so it now makes a last try of ten minutes. Another CDN may not allow that.
