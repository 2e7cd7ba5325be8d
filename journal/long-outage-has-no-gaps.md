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
A broadcast that ends in the outage, with no later segment, still gets at most 128 gaps, if its end reaches the group at all. `TestEverySegmentOfABroadcastThatEndsInALongOutageIsAGap` shows that, and is marked as a known bug.

**Tests.** `internal/ledger/playlist/leap_test.go`, and `TestASenderThatIsFarAheadGoesOnUnlessARestoreMadeItSo` in `internal/ledger/playlink`.

**Cost.** A new command in log 5. A waiting gap's `Times` is the length of its run, so snapshots keep their form. After such an outage, the entries from before it leave the playlist at once, and the webhook gets an event for every lost segment.
