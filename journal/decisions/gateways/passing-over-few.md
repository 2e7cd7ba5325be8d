# A gateway passes over, and suspects, only a few of its peers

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

## Options

Only the chosen ones were built.

| Option | Why not |
|---|---|
| Look only at the first two or three peers in the channel's order | It bounds the load too. But with a tenth of the gateways sick, 1% or 0.1% of copies would still go to one |
| The better of two peers, by their recent answers | A gateway sends 20 copies a second to 149 peers, so it knows little of any |
| Scale each timeout by the usual answer | It needs an estimate that one waking peer cannot inflate, and still bounds nothing |
