# A withdrawal waited for the money group, and for the referee's disk

**Found by** two outside tests.

**How it showed.** Wrong video stayed in recordings and clips after its verdict, where no gateway stood in for the referee. With the money group down it stayed until that was back: 41 s in the longest run. With the referee's disk hung, three of a cheat's four renditions stayed.

**Cause.** A withdrawal needs only the channel's cell. But the referee began it only once the conviction was answered. It also held one lock for each cheat over both the call and the note that it then writes to its disk.

**Fix.** The withdrawal starts beside the conviction. The lock covers only the call, and there is one for each of a cheat's channels, so a cell that is down holds up no other's.

**Tests.** `TestAnOutputIsWithdrawnWhileTheMoneyGroupIsDown` and `TestEachOfACheatsOutputsIsWithdrawnThoughTheDiskStalls`.

**Cost.** In an outage of the cell, a referee retries one call for each cheat and channel, where it was one for each cheat.
