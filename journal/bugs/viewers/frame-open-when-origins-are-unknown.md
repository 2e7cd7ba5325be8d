# Any site could frame a channel whose origins a gateway could not learn

**Seen.** Two outside tests: one with more channels than a gateway holds and no money group, and one at a cut-off gateway of another cell.

**Cause.** A channel that the copy lacked, or had in an old form, counted as one with no origins. By reading, witnesses also vouched for a copy that lacked new origins, and a unit test confirmed it.

**Fix.** The page has the channel's origins only if the copy is current, or the playlist says that it lacks nothing. Otherwise it has `frame-ancestors 'self'`. A page about another cell's channel is passed on to that cell, as its video is. Witnesses name a changed channel that has origins, as they do a private one.

**Test.** `TestOnlyRequestsAboutAnotherCellsChannelArePassedOn`, `TestAGatewayThatCannotLearnAChannelsOriginsLetsNoSiteFrameIt` and `TestWitnessesDoNotVouchForACopyThatLacksNewOrigins`.

**Cost.** In an outage, a gateway that knows neither the channel nor its playlist lets nobody frame it, though the channel may be open to all. While a cell is out of reach, its channels' pages get 503 at other cells.
