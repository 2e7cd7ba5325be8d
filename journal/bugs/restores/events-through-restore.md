# Events through a restore

**Found by** a model-run test of a restore with a webhook.

**An id without its mark.** The restored ledger's first event lacked `@` and the restore's time, so it could have repeated an earlier id. A gateway that had run through the restore collected it before it had learnt of that.
Now a gateway sends what it has collected only after a later read of the money group, which a restored ledger refuses. After a poll has failed, it holds its answers until such a read too, since their numbers could name other notices after a restore.
The test is `TestAGatewayThatHasNotHeardOfARestoreSendsNothingUnderOldIDs`. It costs one read for each round of events, and no events while the money group is out.

## No end, or two

**How it showed.** A broadcast that began after the backup got no end. One that was on air at the backup, and had since ended, got a second, `lost`.

**Cause.** The restored ledger knew only what it had announced by the backup. The change log had only the money group's changes.

**Fix.** Each node now writes a line to its change log for each start and end that the webhook has taken. `redo` gives each channel's last to its playlist group, which drops the notices up to that one, and ends a broadcast that it has forgotten.
The lines need no serial, since a channel's notices have an order of their own: by broadcast, and then by how often it has resumed. A restored ledger finds its broadcasts lost 12 s after it starts, long before staff have run `redo`, so it hands out no notice until its release.

The first form ended any broadcast that the group was behind on. A model-run test found a publisher that went on with such a one, and had no event ever after. The group now only takes over the count, and finds it lost or resumed as usual.

| Considered | Why not |
|---|---|
| Gateways remember what they have sent | Only those that ran from the start of the broadcast through the restore would know |
| Logging a notice when it is made | An end that was made and not yet delivered would then never be sent |
| Passing the lines through the money group | It would keep state for the playlist groups, and a node would have to carry it on from there |

**Tests.** `TestEveryBroadcastGetsOneEndThroughARestore` in `e2e`, and `TestARestoredGroupSaysOnlyWhatTheWebhookHasNotHeard` in the playlist package. The first replaces the test that was marked as failing, which threw the change log away and ran no `redo`.

**Cost.** About 120 bytes of change log for each start and end. No event of any kind is sent between a restore and its release. An admin's key may now open the playlist link, for that one command.
An event that the service took in the last moment before the ledger was lost may be in no log, and so may count as not taken.
