# One machine's clock dated webhooks, and expired the API's tokens

**Found by** reading, after [the runs with wrong clocks](../../decisions/measurements/clocks-and-unsynced-writes.md).

| Wrong clock | What happened | Fix |
|---|---|---|
| A gateway's, by over five minutes | A service that checks `Webhook-Timestamp` refused its questions, so every broadcast that began there was refused for good | It signs with the date on which it and the ledger's nodes agree, as for playback tokens |
| The API's | It took a token that had expired, or refused one that had not | The ledger puts its date on each answer to an admin, and the API counts on from the last |

**Cost.** An API that has had no answer yet asks the ledger before it judges a token with an expiry, for 2 s at most. Without an answer it goes by its own clock.

**Left.** The console's moderators are still judged by its machine's clock. If most clocks are wrong, so is the agreed date: nothing in the network could tell.

**Tests.** `TestARequestHasTheNetworksDateThoughTheGatewaysClockIsWrong` and `TestAnAPITokenExpiresByTheNetworksDateThoughTheAPIsClockIsBehind`.
