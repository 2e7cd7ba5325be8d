# Gateways polled the ledger for recorders and slates that the network did not have

**Found by** a review, after 100 gateways on a ledger of one core did worse than in the release before.

**Cause.** A gateway keeps a list of recorders for the sources that it may have to keep. With none, each reading asked one node, then all, and did that four times. It also asked every playlist group's leader for slate orders twice a second, and each leader scanned its channels up to ten times a second to answer.

**Fix.** While it knows of no recorder, a gateway makes one call every 2 s, to each node in turn, and reads the list once a node has heard of one. A leader says in its heartbeat that its group has no channel with slates, and is then not asked. An older leader says nothing, and is asked as before.

With 16 gateways, 3 ledger nodes, 4 groups and 8 channels, over 20 s, one run each on a busy machine:

| Requests a second | Before | After |
|---|---|---|
| `ListRecorders` | 66 | 8 |
| All calls of the ledger's API | 226 | 168 |
| For slate orders, which go by the playlist link. Worked out from the interval, and not counted | 128 | 0 |

`Sync` is now half of what is left. Whether this is enough for 100 gateways on one core has not been measured.

**Rejected.** Asking seldom would leave a new recorder unknown if the ledger went soon after it came, and its sources unkept. Going by the gateway's own copy of the channels' settings fails when that copy has no room for a channel.

**Cost.** A network's first recorder is found 2 s later for each dead node that is asked first. A group's first channel with slates is asked about up to 600 ms later, and if its sender vanishes without closing just then, its first slate is that much later. One such channel has its group polled as before.

**Tests.** `TestANetworkWithNoRecorderIsAskedOnceInTwoSecondsAndItsFirstIsFound`, `TestOnlyAGroupWithSlatesIsAskedForOrders`.
