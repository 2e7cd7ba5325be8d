# Any site could frame a channel whose origins a gateway could not learn

**Seen.** Two outside tests: one with more channels than a gateway holds and no money group, and one at a cut-off gateway of another cell.

**Cause.** A channel that the copy lacked, or had in an old form, counted as one with no origins. By reading, witnesses also vouched for a copy that lacked new origins, and a unit test confirmed it.

**Fix.** The page has the channel's origins only if the copy is current, or the playlist says that it lacks nothing. Otherwise it has `frame-ancestors 'self'`. Witnesses name a changed channel that has origins, as they do a private one.

**Test.** `TestAGatewayThatCannotLearnAChannelsOriginsLetsNoSiteFrameIt` and `TestWitnessesDoNotVouchForACopyThatLacksNewOrigins`.

**Cost.** In an outage, a gateway that knows neither the channel nor its playlist lets nobody frame it, though the channel may be open to all.
