# Gaps made no event, and other events died with a gateway

**Found by** a model-run test of clients. The loss at a gateway's death was a documented limit.

**How it showed.** The ledger was paused for 12 s under three senders. Each playlist had three gaps, and the service heard of none. Events about gaps, funds and convictions waited in a gateway's memory.

**Cause.** A gap was reported by the gateway that had transcoded the segment. But the playlist group decides gaps, and in most ways of getting one no gateway transcodes anything.

**Fix.** The group makes the notice, in the one place where a position is shown. Gateways keep no events: they report funds and convictions to a playlist group, which makes one notice of all their reports.
A gateway may die before it reports. So one that starts reports every conviction whose bond is still held, and the group remembers which it has announced. Short funds are reported again at each purchase that meets them, once a minute at most.

Each family of notices has its own bound, so an outage's flood of gaps pushes out no start or end. The group counts what it drops, and passes the count to a gateway's metric. Before, those drops were not counted.

Logs of earlier versions make no such notice, so they replay to the state of their snapshots.

**Tests.** `TestEveryGapIsAnnouncedOnceWhoeverDecidedIt`, `TestAFloodOfGapsDropsOnlyGapsAndCountsThem` and `TestEventsOutliveTheGatewayThatSawThemAndKeepTheirIDs`. On real processes, `TestGapsThatNoGatewayDecidedMakeEvents` and `TestAConvictionThatNoGatewayReportedIsReportedByTheNextToStart`.

**Cost.** An event waits up to 0.5 s for a poll, and for the ledger if that is down. A service now also hears of the gaps of refused segments, and of the last week's convictions once more after an upgrade or a restore. Each entry of a playlist log has 8 more bytes, for the notices' date.
