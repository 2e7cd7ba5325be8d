# A gateway passes over, and suspects, only a few of its peers

Replaced in part by [one-budget](one-budget.md).

Code: `internal/gateway/segmentstore/placement.go` and `suspicions.go`.

## The problem

A copy [avoids a peer](hedged-copies.md) that was slow, or that [has asked to be spared](full-link.md). That suits one sick gateway among healthy ones.
In [`kestrel-peak` on 155 machines](../measurements/where-the-time-goes.md#many-machines), most gateways were busy at once. Their copies all went to the few that were left: in 4 s, eleven of 150 gateways took half of the 6,532 slow copies, and one took 383, where its share was 55.
Those filled, and asked to be spared in their turn. The median copy went from 46 ms to 749 in 12 s.

Playlist relays are chosen from the same list. With ten or fewer left on it, every gateway reads from the leader, which is what [the relays](../ledger/playlist-homes.md) are there to prevent. The leaders sent 280 Mbit/s each, against 50 in earlier runs.

And the budget for hedges was one for each peer in 10 s. With 149 peers that is most copies. A silence of 200 ms had no budget at all. With 48 gateways, 47,000 requests went to a second peer, for 27,000 segments.

## The design

- **A test moves peers to the back only if it leaves at least half of them.** So nobody gets over twice its share, and when all are busy each gets its own. It holds for copies, repairs and relays, within each kind of zone.
- **A gateway may suspect two peers a second,** after a burst of eight, or of half its peers. All requests that one silence holds up count as one. When those are spent it acts for a second as if its own link were full: no hedge, 1.2 s of patience, and no repairs.

| In one process, on a simulated clock | Before | After |
|---|---|---|
| Seven of eight peers are spared or slow: the last one's share of 400 copies | 400 | Under 125 |
| 16 peers all stutter: extra copies, for 200 segments | 211 | Under 50 |
| One peer freezes: the copy is hedged after | 70 ms | 70 ms |

With 48 gateways on full machines, in one pair of runs, the two together halved the second requests, from 18,669 to 8,545, and cut repairs from 2,294 to 849.
They did not prevent that collapse, which had [another cause](all-to-all.md), and the median copy was slower in it: 196 ms against 90.

## Moved channels

A gateway that [is avoided](avoiding-slow-gateways.md) sent each channel to the emptiest of those that it had heard. Where many machines are slow, that is another slow one, which has just come back. With 100 gateways, a quarter of the incomplete segments had just been moved.

It now sends each to any gateway that is steady beside it. In the next run, with 200 gateways, gaps were 36 and none was refused, but that run also had more room. And it showed the same fault as the copies: a few gateways were steady and had headroom, and eight of them collected 64 to 107 channels, against a mean of 30.
So a gateway that has over twice the mean of those heard gets none. In a fleet of unlike machines, a large one then takes only the channels that admission sends away.

**That limit has shown no gain yet.** One pair of runs with 1,620 channels on 45 gateways was whole with it and without, and no gateway reached twice the mean of 36.

| | Most channels at a gateway | p50, p99, p99.9, ms | Late of 56,700 | Cores stolen from a machine: 90%; worst |
|---|---|---|---|---|
| With the limit, on the machines' first run | 67 | 115, 636, 1,207 | 1,498 | 1.0; 2.4 |
| Without | 51 | 101, 605, 1,948 | 1,066 | 0.8; 1.8 |

## With one or two sick gateways

Nothing changed beyond the noise. `c6a3e2a3` and `bb1e4d1a` ran side by side on a crowded machine, with seeds 2, 3 and 4. No run had an incomplete segment, a stall or a broken promise.

| p99, ms | Before | After | Target |
|---|---|---|---|
| `stutter-narrow` | 383; 296; 100 | 497; 123; 109 | 600 |
| `stutter-two-gateways` | 799; 426; 241 | 692; 403; 246 | 250 |

Two earlier runs of the new build, with the machine fuller still, gave 919 and 590 for the first, with one stall, and 361 and 687 for the second.

## Options

Only the chosen ones were built.

| Option | Why not |
|---|---|
| Look only at the first two or three peers in the channel's order | It bounds the load too. But with a tenth of the gateways sick, 1% or 0.1% of copies would still go to one |
| The better of two peers, by their recent answers | A gateway sends 20 copies a second to 149 peers, so it knows little of any |
| Scale each timeout by the usual answer | It needs an estimate that one waking peer cannot inflate, and still bounds nothing |
