# Holding parts, so that the playlist does not show the sample

## The problem

A worker can watch the playlist. If an unchecked part appeared at once, and a checked one only after its checker's receipt,
a worker could send honest parts, see that its job is not checked, and spoil the last. The first row of the table below is that design.

## The design

1. **The hold.** No part is proposed until 200 ms after workers were sent its mark, checked or not. The last part is not held, so listings wait no longer.
   The second copy travels meanwhile. Only a tick ends a hold, since a checker's message that did so would show in the timing.
2. **A longer hold.** Each segment's hold is fixed before its coins are flipped. It is 1.25 times the 95th percentile of the channel's
   last 20 first copies, or of the gateway's last 200 checks, up to 600 ms.
3. **The first worker's receipt.** A checked part is shown with it, whoever finished first.
4. **The look back.** A check that outlasts a hold has a referee rerun the same rendition of the previous segment, whose worker has signed.
5. **The second coin.** An output is rerun at the usual 5.5% if any of its parts came after its hold, or if no next segment can look back at it.
   One whose check began after parts were public is always rerun, since the checker could have copied them.
6. **The fall back.** A channel gets whole segments for a minute if four of its last eight checks were late. All of a gateway's do if a rerun waits 15 s.

A rerun is a doubt, so it waits for the listing and uses a referee's spare room. Bytes that it finds wrong are withdrawn.

## What each rule gains

`go test ./internal/gateway/scheduler -run AWatchingWorker -v -watch-for 10m` runs the real scheduler on a simulated clock, with 40 channels and 24 workers.
Six of them, under one operator, mark each job whose parts all came on time and with their own receipt. They send at once, 120 ms late, or just past the hold.
Each cell is the share of marked jobs that someone else also made, for the best of those three ways. It rests on 10,000 jobs or more, so it is good to about 0.4 points.
The rows were made by switching rules off. The fall back is off in all.

| Honest workers add to a part | 50 ms | 180 ms | 500 ms | 50, and 500 for 10 s in each minute |
|---|---|---|---|---|
| No hold, and no rerun | 0.1% | 0 | 0 | 0.2% |
| A hold of 200 ms | 5.1% | 3.3% | 0 | 4.5% |
| A hold that grows | 5.3% | 5.1% | 0.1% | 4.3% |
| That, and the second coin | 5.4% | 5.4% | 0.1% | 4.6% |
| A hold that grows, and the look back | 5.3% | 6.5% | 5.7% | 5.9% |
| **All** | **5.3%** | **6.6%** | **5.8%** | **5.7%** |
| All, but showing whichever receipt came first | 0.1% | 4.2% | 5.8% | 1.5% |
| Jobs that referees rerun, with all | 0.02 to 0.2% | 1.1 to 1.5% | 5.5 to 5.9% | 1.9 to 2.0% |
| The same, if the hold stays at 200 ms | 0.02 to 3.3% | 6.3 to 8.4% | 5.8 to 10.7% | 1.9 to 5.2% |

The second coin gains nothing that these cheats can show. It is for two that they are not: one that waits to see the next segment's first part
before it signs, and one that spoils only a broadcast's last segment.

## What failed

- **Timing was not the only leak.** The first version released whichever copy had passed, and a part's proof names its worker. So a worker that trailed its checker
  by 120 ms read a stranger's key in every checked part. The model that chose the design had only times in it. It was found by reading how a part is sealed again
  if the released copy is not the one that was copied, which would have shown in the timing too.
- **A hold from first copies alone.** That kept coins out of it, but first copies go to quick workers, and checks to any. In `sample-leak-parts`, with four slow workers in 18,
  gateways fell back again and again, and each time every viewer stalled. A check's time now counts once its segment is done.
- **Counting every late part of a checked job for the fall back.** Workers that delayed their own parts could then turn parts off for everyone. Only a late checker counts.
- **One fall back for the whole gateway**, when a tenth of its checks were late. One account's dear channels could in principle take everyone's parts away, though two runs
  that tried did not. The look back keeps the rate up without it, and referees have their own rule. So late checks now count only against their own channel.
- **Counting times over 600 ms.** Ten seconds of starved workers added 0.38 s for every viewer for the next 40 s, though no hold would have covered them.
- **A second coin only for replays and hedges.** A first worker can put itself past the hold just as well. The rule now asks when the part came, and not why.

## In the lab

All runs had three cores of a machine that other work crowded.

| Scenario | Result |
|---|---|
| `sample-leak-parts` | Another ran 5.6% of the 5,980 jobs that quick watchers marked, 5.1% of 3,094 for trailing ones, and 21% of 2,861 for those that delay, which get hedged |
| `withdrawn-parts`, where far checkers are always late | 20 convictions for 332 spoiled jobs, or 6.0%. Gateways and recordings withdrew what reruns found wrong |
| `cheats-in-parts` | 42 of 47 keys convicted, and no honest one. Each of the nine groups that sign lost at least a bond. Withholders were paid nothing |

Its first run had books of 20 s, and the `endless` cheat then kept 27% of its pay. The release before parts pays it too with those books. With 30 s, as in `cheats`, it gets nothing.

`low-latency-kestrel` has Kestrel's rate of faults for each worker. The target is three stalls a viewer-hour, and two runs of four met it.

| Seed | Viewer-hours | Stalls an hour | Median delay | |
|---|---|---|---|---|
| 1 | 33 | 1.0 | 1.47 s | 32 of 33 stalls came in one second, on many workers |
| 2 | 33 | 10.3 | 1.50 s | Another run overloaded its cores for 150 s |
| 3 | 33 | 5.5 | 1.48 s | 3 of 184 followed a fault. Most came in three bursts |
| 4 | 23 | 0.04 | 1.48 s | The machine was quietest |

The run needs 2.2 of its three cores, so the bursts are probably the machine's. That is not proven.
Simulated workers also start a replay at once. With ffmpeg 5.1 and one 720p30 channel on those cores, 6 of the 11 freezes that hit a job stalled the viewer.
At Kestrel's five or six hits an hour, that would be about three.

The audit judges a part as a slot of its own, whose results are the receipts for that part. It was wrong twice in its first runs, and the system was not.
It took a look back, 2 s after a listing, for a check that the listing had ignored. And it missed that a referee's whole output vouches for a last part.

## Limits

- A gateway keeps a segment's source and outputs until the next one is done.
- A gateway that dies loses the look back at its last segment, and any rerun that is under way.
