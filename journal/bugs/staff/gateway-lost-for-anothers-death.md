# A channel was `gateway lost` for another gateway's death

**Found by** a reading of the code, with [the fix that made that state last](state-improves-in-an-outage.md). An encoder vanishes from a living gateway, within seconds of another gateway's death. Its channel was blamed on the dead one, and the network was "degraded", until that came back.

**Cause.** Status went by the two times alone. The living gateway forgot the channel's segments after a minute, and a broken connection after ten. An uploader has no connection to break.

**Cure.** A gateway remembers for a day the newest position that it decided for each channel, and reports it. A channel whose last segments were at a gateway that answers was not lost with another. The ledger stores nothing new.

**Tests.** `TestAChannelWhoseLastGatewayAnswersIsNotLostWithAnother`, `TestAGatewaySaysForADayWhereAChannelStopped`.

**Cost.** A name and a number in a gateway's report, for each channel that stopped there in the last day. If that gateway restarts, or the other stays down for over a day, status goes by the times again.
