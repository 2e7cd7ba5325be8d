# A gateway that had missed a move said 404 for the live channel

**Found by** an outside test. One gateway of the old cell had lost the money group. It called the channel off air for as long as that lasted, in answers that caches keep.

**Cause.** Its copy had the channel in its own cell, and that was taken for the ledger's word. The old cell's playlist was indeed ended.

**Fix.** In a network of several cells, a 404 needs a copy that was read in the last 550 ms, or else the cell's word that it has not given the channel up. Otherwise it is a 503.

| Option that lost | Why |
|---|---|
| Go by the cell's closing of the channel | That comes once the money group confirms the move: after a whole pass of moves, and never if it dies first |
| Have the playlist group refuse reads of a released channel | It changes what version 8 gateways are sent, and leaves the 404 of `current.json`, which comes from recorders |

**The same mistake elsewhere.** A name that the copy had seen deleted got 404, though another cell may have a new channel of that name. A sender whose channel had just been dropped from a full copy was told that there is no such channel. Both now get 503 unless the ledger has said so.

A second outside test found the first fix incomplete: a channel that had ever broadcast in its old cell got 200 there, with an empty playlist that has ended. That answer now needs the same word (`TestAChannelThatMayBeInAnotherCellIsNotSaidToHaveEnded`).

**Cost.** Without the money group, a 404 waits for one read of the cell. With the cell out too, a network of several cells answers 503 in its place.

**Tests.** `TestOnlyTheCellCanSayThatAChannelHasNotLeftAnOldCopysCell` and `TestOnlyTheLedgersWordRulesOutAnotherCell`, which used to assert the wrong answer.

## Other answers that took an old copy's no for the ledger's

The cell's lease vouches that nothing has been taken away. It says nothing of what has been given since. I found these by reading each 404 of a gateway.

| A gateway without the money group had missed | It said | Now |
|---|---|---|
| That recording was turned on | 404 for the channel's recordings | It asks the recorders |
| That a suspension was lifted | 404 for its recordings and thumbnail | 503, unless the cell itself holds the suspension |

`TestACopyThatMayLackAResumptionOrANewRecordingCallsNeitherMissing` shows both.
A list of live channels also left out those of a silent cell, and no filter could find them. `state=unknown` now does, and the OpenAPI file allows that state in a channel's health, which already gave it.
