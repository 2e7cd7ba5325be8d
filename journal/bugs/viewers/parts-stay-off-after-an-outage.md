# Parts stayed off long after the ledger was back

**How it showed.** All three ledger nodes were killed for 7 s under seven low-latency channels. Four had no parts for 32 to 36 s, and the others for 16 to 18 s.

**Cause.** The channels' health and the gateways' logs show three stretches.

| | |
|---|---|
| 7 s | The outage |
| About 10 s | Gateways work off a backlog at 1.6 times real time. Those segments are whole before their turn, so they have no parts |
| The rest | One gateway said that workers were too busy to check parts in time. That lasts a minute, and ended sooner only because the gateway was killed |

A segment that waits for the ledger, or is resent, asks workers for several parts at once. A resent one is also checked in full. Its checker has to catch up, misses the hold, and counted as late. Four such among a channel's last eight checked segments turn its parts off.

The record does not say which four they were. Workers had been paused twice in the minute before, and those checks were truly late.

**A second cause,** found by reading, needs a longer outage. A gateway sends no task while the ledger is out, so a rerun of a listed segment waits. After 15 s it took its referees for behind, and turned off every channel's parts until a minute after the outage.

**Cure.** A segment whose first two parts were asked for at once counts neither for the fall back nor for the hold. The look back still reruns for its late checks, so cheats gain nothing. A rerun's wait does not count while the ledger is out.
Each has a test in `scheduler/hold_test.go` that fails without it.

**On real processes no gain was shown.** Each cell is one run, with ffmpeg on two crowded cores.

| Faults | Before | With the first cure |
|---|---|---|
| The ledger paused for 3 s, then killed for 7. Three channels | 17 to 18 s without parts, and no fall back | The same |
| First all workers paused, killed, and paused with the referees. Four channels | One channel fell back | One fell back, and a gateway's two others with it for slow referees. Workers took far longer to return in this run |

So in the first record the paused workers probably mattered more than the ledger did.

**A third cure.** A fall back for workers that really were late lasted a minute, however brief their trouble. To end it once checks are on time cannot work: whole segments have no parts to time.
So the first now lasts 10 s, and is the probe. One more late check then brings the whole minute. `TestPartsReturnSoonAfterAPassingTroubleAndNotDuringALastingOne` shows that. It was not measured on real processes, and does nothing for the 16 to 18 s of the outage and its backlog.
It costs a channel with lasting trouble one more change between parts and whole segments.

**The backlog's ten seconds.** A segment's turn follows from its end, so those that began after the outage waited too, and were whole by their turn.
One that is still arriving on a low-latency channel now goes at once, if the gateway has room for as many more channels as there are segments waiting. On a full gateway it keeps its turn, since passing would make gaps of others.

| One run each: 24 channels, the ledger killed for 7 s twice | Seconds with no part, least to most of 20 | Gaps |
|---|---|---|
| Before | 18.0 to 19.8 | 50 |
| After | 10.0 to 13.0 | 46 |

What is left is the outage, the ledger's start, and the channel's own earlier segments, behind which no part can show.
A faster pace for all lost, because the ledger's room is not known to a gateway. `TestPartsDoNotWaitForAnOutagesBacklogWhileThereIsRoom` fails without the cure.
It costs a gateway with room a higher peak after an outage: up to 2.6 times its usual work, from 1.6.
