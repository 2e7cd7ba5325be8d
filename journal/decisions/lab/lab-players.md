# The lab's players, and its broadcasters' mishaps

## The problem

The lab's figure for a failover came from the observer, which knows when each segment is due. It leaves a silent gateway
about 1 s after that. The web player cannot: it waits 2.5 s for a blocking reload, and 1.5 s more for a plain one. So `wait_ms`
was neither what the network did nor what a viewer saw. The lab's viewers had no buffer, and changed gateway at every request.

## Three jobs, three readers

| Job | Reader | May know |
|---|---|---|
| What a viewer sees | The player | Only gateways' answers |
| When a segment is listed | The observer and its witness | The plan, faults included |
| Evidence for the audit | The probe, which is the old viewer unchanged | The broadcast's times |

**Replacing the old viewer with the player** would have kept the load as it was. But a player stays at one gateway, so it never
asks one gateway for a segment that another has just listed, and that is where P9 breaks. Both therefore run. With 1,000 viewers
on `smoke`, one run each, gateways went from 0.34 to 0.44 cores and the audience from 0.14 to 0.20. Cases checked rose from 147,504
to 259,854 for P1, and from 16,308 to 31,308 for P9. Players' fetches are in the denominator of the P9 allowances' shares, so those
shares fall by up to half for the same failures. `fetch_all` adds only probes, since players would double the bytes that it measures.

A player fetches every proof, but records only `proof_share` of those that are served at the first try. In `kestrel` the audit
would otherwise verify 300,000 of them.

For the wait until listed at a healthy gateway, three ways were weighed, and only the last was built.

- Read every gateway: ten times the observer's 12,000 reads a second in `kestrel`.
- Steer the observer away from faults: free, but the audit would lose the blocking reads that are held across a pause or a cut.
- Leave the observer alone, and repeat its request at a spared gateway only while its own is struck. This costs nothing without
  faults. With one of four gateways paused for 8 s and one killed for 5 s, it added 670 reads to the observer's 8,420.
  It cannot know of faults that are made by hand on several hosts. There `listed_ms` equals `wait_ms`.

That run, with 100 channels and 200 viewers:

| | p50 | p99 | max |
|---|---|---|---|
| `wait_ms` | 588 | 1,510 | 2,550 |
| `listed_ms` | 581 | 1,250 | 1,690 |

The longest silence was 4,015 ms, and 10 players stalled, for 327 ms at most.

## The player's margin is zero

A viewer who comes at the start of a broadcast begins with two segments, and the buffer never grows: it holds 4 s just after each
load. Leaving a paused gateway takes 2.5 + 1.5 = 4 s. So that viewer stalls for as long as the next load takes, while one who starts
6 s behind does not. A test shows both. Players come at any time in the first four segments, so that a run has both kinds.
The player [now hedges](../measurements/failover-at-peak.md#the-player), which leaves it a second.

The rules come from `web/player` and the source of hls.js 1.7.4. A test fails if the player's own settings change. The model has
not been compared with a browser. It leaves out switching renditions, decoding, and the loss of the buffer after a fatal error.

## Mishaps

- **A stall is in the uplink,** so a held segment keeps its ingest time. This is the harder case for P2 and P10, since the gateway must
  turn down old work. Segments held under 5 s were listed, and those held longer became gaps. 12 more of the group's 150 lacked a rendition.
- **Vanishing** cannot just stop between segments, as an idle connection tests nothing. The real sender writes to a connection that
  drops all past half of the segment's size, and ignores `Close`. The kernel still acknowledges, which a dead host would not.
- **A resend** uses a sender whose failures are not recorded, since the audit takes a failed push as a reason to buy again.
- **Poison** is decided from the source's hash, by the broadcaster and each lab worker alike. A source that really broke the builtin
  engine would stop working once that was fixed.

The audit needed one change. A segment that is held for over 2 s, and lost near a gateway's death, counts as `lost_in_flight`.

`mishaps` passed the audit, also with a gateway killed every 12 s. The 60 ordinary channels stayed whole, with no stall. Their median
wait was 607 ms beside poison, and 604 ms without it. The poisonous group had a `work_ratio` of 2.1 and a `pay_ratio` of 1.05. The
resending group's `pay_ratio` was 1.02, and all resends got the first answer again.

A wrong guess: that held segments need only the allowance `gap_unopened`. A read in the 500 ms after such a segment's deadline counts
as `gap_in_transit`, 0 to 3 times in a run.
