# A switch from or to a sender in bursts lost video

**Found by** the simulation, once it counted frames for every pair of senders, and for the primary's return too.

| How it showed | Cause | Fix |
|---|---|---|
| A backup with bursts of 10 s lost up to 8.2 s after a silent primary | Its usual break was taken for a stall that both shared | Only a break that is longer than its bursts excuses the primary |
| It lost up to 9.9 s after a lost process | It waited for its next frame, and by then its spares were too old | It goes on air between bursts |
| A relay that fell silent lost up to 1 s | It was taken to have sent all that its source had | It reports that it sends in bursts, and its successor begins with every spare that can still be listed |
| A primary's return lost up to 7.3 s | A backup between two bursts seemed to have left the channel vacant | The primary stands by, and returns just after a burst |

A wrong first try: the returning primary counted as even after 10 s, and then took the channel at once, late in the backup's break. That lost 3.7 s.
The second try settled what excuses a silence in its first 3 s. A tester broke that in two ways:

| How it showed | Fix | Test |
|---|---|---|
| Two encoders that shared two stalls, 5 s apart, were taken for relays, and the silent backup took the channel | A sender is even after 2 s of frames, not 10 | `TestASecondStallThatBothShareIsNoFailure` |
| A primary that came as a relay fell silent lost its first 2 to 6 s | It waits for the next burst for 6 s at most | `TestAPrimaryThatComesAsARelayFallsSilentIsListedFromItsFirstFrame` |

So a primary that comes over 6 s before a living relay's next burst loses the video between the last burst and its own first frame: under 4 s. `TestAReturnEarlyInARelaysLongBreakLosesNoVideo` is marked.

**What is left.** A relay's process holds the last segment of each burst until the next burst shows where that ends. If it dies just before then, that video is 2 s old. It shows as dead 1.75 s later, and the backup's segment that begins the missing video may have ended 2 s earlier still.
At 5.75 s that has no time to be listed. 2 of 80 such stories lost video, 70 ms at most. A shorter wait would replace primaries that are only moving between gateways.

Likewise, a silent relay that was over 2 s behind its source can lose the difference. Two of 12 real relays that froze lost 6 and 11 frames, probably so, on a busy machine. `TestAFailoverFromASilentRelayThatLagsLosesNoVideo` is marked.

A tester showed more: with two relays whose bursts are 6 s apart, a silent primary lost 4 to 10 s. Its silence is no failure before its next burst is due, and by then the backup's burst can be 6 s old.
With a wait of 3 s, two healthy relays replaced each other again and again in the simulation, much as [a tester had also reported](backup-in-bursts-never-goes-on-air.md). It is [the uploader's dilemma](failover-from-a-dead-uploader-loses-video.md).

**Tests.** `TestAStandbyGoesOnFromEverySenderThatFails` and `TestAPrimaryReturnsFromEveryBackup`. `TestAFailoverFromARelayWhoseProcessDiesLosesNoVideo` and `TestAFailoverBetweenRelaysWithLongBurstsLosesNoVideo` are marked.

**Cost.** A switch from a relay can show 7 s twice. An SRT relay that was killed since its last burst can win the channel, and then loses it to the next standby.
