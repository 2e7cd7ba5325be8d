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

That made a primary lose up to 4 s if it came early in a living relay's break, so it now waits until the burst is due.

A relay's process holds the last segment of each burst until the next shows where that ends. If it died just before then, the backup's whole segment for that time could be 5.75 s old, and was lost.
That, the 7 s that a switch could repeat, and what still cannot be had are in [where a standby begins](../../decisions/ingest/where-a-standby-begins.md).

**Tests.** `TestAStandbyGoesOnFromEverySenderThatFails`, `TestAPrimaryReturnsFromEveryBackup`, `TestAFailoverFromARelayWhoseProcessDiesLosesNoVideo` and `TestAReturnEarlyInARelaysLongBreakLosesNoVideo`.

**Cost.** An SRT relay that was killed since its last burst can win the channel, and then loses it to the next standby.
