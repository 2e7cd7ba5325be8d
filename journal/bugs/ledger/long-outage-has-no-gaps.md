# After an outage of over 256 s, the lost segments had no gaps

**Found by** a model-run test of the clients.

**How it showed.** The ledger was down for 275 s. About 135 segments were lost, and 2 became gaps. The webhook said `replaced`, though no encoder had connected again. After 200 s, all 98 were gaps.

**Cause.** A channel holds at most 128 positions that are undecided. Past that a segment got `too-far-ahead`, and its sender started a new broadcast at the playlist's next position.

**Fix.** A gateway that gets this refusal sends a new command, `OpLeap`, and tries again. The broadcast keeps its number and its positions. The last 112 lost positions become gaps as usual. Those before them leave the playlist at once, as they would have if they had been shown on time, and one notice stands for all of them. The webhook still gets an event for each.

| Considered | Why not |
|---|---|
| Store every gap | A playlist holds 1,024 entries, so an hour's outage would not fit anyway. Filling 6,000 of them is about 6 million entries, on every node and gateway, just as they recover |
| Allow as many as the time that has passed | The group's clock stands still in an outage, and wall clocks may be wrong |
| One event with a count | A service that counts `segment.gap` would still see no loss |

A publisher can lie about its position. It could already make 128 gaps with each request, and a leap stores no more than that. A channel's gaps are sent one at a time, and at most 43,200 from leaps wait.

After a restore, a sender is also far ahead, but its segments were listed. So a broadcast from before the restore still starts again, as does one that has lost over a day.

**Tests.** `internal/ledger/playlist/leap_test.go`, and `TestASenderThatIsFarAheadGoesOnUnlessARestoreMadeItSo` in `internal/ledger/playlink`.

**Cost.** A new command in log 5. A waiting gap's `Times` is the length of its run, so snapshots keep their form. After such an outage, the entries from before it leave the playlist at once, and the webhook gets an event for every lost segment.

## A broadcast that ends in the outage

It had no later segment to make the leap. If its end reached the group, it got 128 gaps. If the ledger came back over a minute after it, it got none, since its gateway had given up the note of its last segment.

An end now leaps first, and the note is kept for a day. After its first minute the gateway reads the playlist before it sends it: if that has ended, only this gateway was away, and a gap would reopen it.
That costs one more command for each end past position 128, and one waiting goroutine for each such channel. A gateway that restarts in the outage still forgets its notes.

The marked test gave the group a bare end, and so asked for another rule of replay. It moved to `internal/ledger/playlink`, where the end is made, under the same name: `TestEverySegmentOfABroadcastThatEndsInALongOutageIsAGap`.
Beside it are `TestABroadcastThatEndsLongBeforeAnOutageDoesGetsItsGaps` and `TestAGatewayThatWasCutOffForLongReopensNoPlaylist`.

## Still open

**A leap removes what was listed just before the outage.** That was billed, and if it waited behind an undecided position, viewers may never have seen it. It is at most the segments that were in flight.
A playlist's positions have no holes, so it cannot hold both that entry and one that is over 1,024 later. Short of that, the cures are to store more gaps or to take the usage back, and either changes how stored logs replay.
A gateway could put the leap off for a few seconds, but the live segments of that time would be gaps. `TestAListingFromJustBeforeALongOutageStaysInThePlaylistAfterIt` is marked as failing.

**After a day, the webhook says `replaced`.** A gateway could take several leaps, but the group cannot tell a long outage from a publisher whose position is wrong, since its clock stands still.
Each leap for such a publisher empties the playlist and sends 43,200 events, so some bound must stay, and an outage can outlast any. The reason that would be true needs a new kind of notice.
No video is lost by it. That notice came later: a refused leap now ends the broadcast as `interrupted`, and `TestABroadcastEndsAsInterruptedAfterAnOutageOfOverADay` asserts so.

A listing that a leap removes unseen has since been [taken out of usage, and is not charged](../../decisions/payments/fund.md#hard-cases).
