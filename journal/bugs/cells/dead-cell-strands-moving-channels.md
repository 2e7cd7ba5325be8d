# A dead cell stranded the channels that were to move there

**Found by** an outside test. The destination died during `channel move --from`. The healthy cell went on releasing 16 channels every 5 s, and none of those could go on air anywhere.

**Cause.** A pass asked once whether both cells answered, and nothing ever took a Release back.

**Fix.** A pass ends at the first adoption that fails. Whenever channels cannot move, the money group's leader asks their cell which it has released. It gives those moves a new epoch, so that the old one can never be committed, and has the cell adopt them again. The moves stay asked for.
It remembers nothing between passes, so a new leader mends what the last one left.

I first meant to call such moves off. But staff who empty a cell on purpose would then have to find them, and ask again.

**Cost.** A channel that is caught between the steps is refused for up to about 10 s. Before version 9 nothing is taken back, but at most 16 are stranded.

**Tests.** `TestAChannelGoesOnInItsCellWhileTheNextIsDeadAndItsBarsFollowItThere` and `TestNoStepOfAMoveCountsOnceItIsRestarted`.
