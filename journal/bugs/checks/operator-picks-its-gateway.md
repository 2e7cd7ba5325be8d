# An operator could pick its workers' cell and gateway for nothing

**Found by** an outside test. An operator joined 60 keys at rate 1, which tied up less than one usual bond. It raised those that drew the gateway it wanted, and retired the rest. All of its workers then served one gateway of six. A group that fills a gateway checks its own jobs.

**Cause.** The draw was made once, and kept when the bond grew a hundredfold.

**Fix.** From version 9, a worker is drawn again when its bond grows past a power of two. That includes a key that joins again after its bond was returned.

| Option | Why not |
|---|---|
| A new draw at every top-up, as was proposed | Raising the rate from 50 to 100 by steps would be 50 draws for one bond |
| A least bond, whatever the rate | It changes the terms of honest cheap workers, and the redraw makes it needless |
| Drawing all workers again from time to time | It would end the search, and not only make it expensive. But each move between cells idles a worker until its old cell has nothing against it, and I did not measure that |

**Still open.** Capital still buys draws, and comes back. Each try ties up at least half a bond until it unlocks, where it was a hundredth. With 200 gateways and 3 for each worker, that is about 33 bonds for each worker that hits.

**Test.** `TestADrawOfGatewaysHoldsOnlyForABondOfItsSize`. `TestABondFollowsTheRateUpOnly` held that no join moves a worker, and now holds that for one that adds no bond.

**Cost.** An honest operator that raises its rate past such a step gets other gateways, and perhaps another cell. At the usual rules, the steps near rate 100 are at 66 and 132.
