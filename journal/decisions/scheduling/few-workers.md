# A gateway that draws few workers

Each worker serves a few gateways that a hash picks, so a gateway's share is a matter of luck. With 60 gateways and a mean of 11, one drew 6 and trimmed all run while the network was half idle.
In another run one drew 3, all of one operator, and had no workers when that operator paused.

| Option | Why not |
|---|---|
| Idle workers dial more gateways, which take them only while short | It needs a new message, and a group of workers could choose to be at more gateways than others are |
| Each gateway also gets the workers that rank highest for it | The ledger would hash every worker against every gateway whenever one joins |
| Place workers evenly, in the order of joining | A group could time its joins to surround a gateway |
| **In a small fleet with many gateways, every worker serves more of them** | Chosen |

The ledger raises the number until a gateway can expect 32 workers, to at most four times the rule, and tells gateways the number with each read. Every worker's share of every gateway's jobs stays what it was.
It counts retired workers too, so an old network may get less of this than it should.

I feared that credit would go stale with eight gateways on one worker. On 20 gateways and 70 workers, two and eight each left nothing incomplete, with p99.9 between 124 and 149 ms, in one run each.
So those runs show no harm, and do not show the gain. It has not run on real machines.
