# One order, and a cut while a queue grows

Replaces the cuts and holds of [admission-pace](admission-pace.md), and [back-after-a-shortage](back-after-a-shortage.md). It reverses the choice of [starved-gateway](starved-gateway.md).

## The problem

An outside test took a third of gateways' CPU. Large ones kept at most 0.64 to 0.73 of what fits, and small ones served almost no viewer. With 7% of its CPU taken, `kestrel` left 43% of its segments incomplete.
On 155 machines admission was still refusing channels for the link 80 s after they had begun to come, though the links had room.

| What the old controller did | What it cost |
|---|---|
| Bore a harmful delay for 3 s, and cut by 15% for each 700 ms of it | The first cut came 3 to 7 s in. By then viewers and senders had given up and called again, which is more load |
| Took a channel for new by its time at this gateway | Each gateway had another order, and a channel that moved was the youngest |
| Held a limit for up to 80 s, but went back to a known good demand at once | It stayed too low, or went back too soon |
| Let a link's demand grow only while copies were as quick as their best, and under 110 ms | On busy machines they never are |

## The design

- Channels leave and return by package `rank`. The ledger's cut-off is obeyed first.
- A gauge remembers 5 s. It cuts once a delay has stood over 300 ms for a second, is not shrinking, and will be 700 ms within 2 s. A delay that grows by 2 s a second is cut at its second reading.
- The cut goes to what is served, less a fifth. What is served follows from the delay's rise, but is no less than the CPU that the process still gets pays for. A queue of over 700 ms gets more slack, up to three fifths.
- Once the queue has gone, the limit is nine tenths of what was served, and then grows by the idle CPU. If the delay stands again, a tenth goes. If the queue goes within 1.2 s of a cut, the cut is taken back.
- A link's demand may double every 3 s, until a copy queues.
- A channel that asks twice takes the CPU of later ones. Once is not enough, since a sender also tries a second gateway while its own is slow.

## What decides the result

A gateway near its limit has two states. Once it reads its sockets 100 ms late, players probe it, hang up and dial again, and senders send again. That adds about a third to its load, so it stays late with channels that it could carry.
One that had used 0.9 of its core fell into that with no shortage at all. So a cut must be early and deep, and coming back must be quick.

A refused channel also costs about a quarter of one on air: four readers that reload and probe every 2 s, and a sender that asks. [It cost about half](../../bugs/overload/dead-callers-fill-the-kernels-queue.md) before.
With a third less CPU that bounds what can be kept at about 0.9 of what fits, and with half at about 0.65.

## In the model

420 channels, with CPU for 460 that falls to a share of the 420. Each cell has the channels that were whole from 5 to 23 s, over what fits, and the worst wait. With *retries*, a refused channel costs a fifth, and all cost a fifth more while the wait is over 700 ms.

| | 0.85 | 0.73 | 0.6 | 0.45 |
|---|---|---|---|---|
| No retries | 0.98; 0.6 s | 0.98; 0.9 s | 0.95; 1.4 s | 0.89; 2.5 s |
| Retries | 0.94; 0.6 s | 0.65; 1.6 s | 0.49; 2.4 s | 0.38; 4.6 s |
| Retries, and a cut that is up to 30% shallower | 0.94; 0.7 s | 0.57; 2.4 s | 0.52; 2.5 s | 0.41; 4.8 s |
| **Retries, and more slack for a long queue** | 0.95; 0.6 s | 0.71; 1.6 s | 0.54; 2.5 s | **0.15**; 4.4 s |

A shallower cut keeps fewer, since the queue then lasts. The last row is the product's. It loses in the deepest shortage, and was chosen for the real runs below.

| The way back, with retries and a noisy reading of the use | Seconds until all are whole, at 0.73; 0.6 |
|---|---|
| Steps from the least demand of the last 2.5 s, of once the idle share | 7; 9 |
| Of twice the idle share | 5; 7 |
| **From the mean demand** | **4; 5** |

A limit that can only rise made no difference there. On real processes it followed the noise in the use upwards, to 134 channels where about 100 fitted, so it may fall again.

## How deep, on real processes

The host's speed moved by a third between runs, so each row shows only the fault that it names.

| What is served comes from | What happened |
|---|---|
| The rise of the delay alone | The lag leaps by seconds, and a gateway went from 117 channels to 12 |
| The segments that finished, over those that ended | The best run of small gateways, at 231 of 330. But it falls to 0.05 in any stall. In `starved` one gateway went from 625 channels to 192 for a hiccup |
| The CPU that the process gets, over what it took when calm | Too shallow once callers give up: 65 of 110 stayed late for 15 s |
| **That, with more slack for a long queue, and another cut if it stays long** | Kept |

## Wrong guesses

| Draft | What happened |
|---|---|
| A gap of a second between readings is a pause, and excuses a backlog for 6 s. That was the old rule | A starved process has such gaps. Three of six runs then cut nothing for 6 s, and one had 446 gaps. It now needs a calm reading before the gap |
| An older channel also takes the link of later ones | It then counted as established, and others' ladders were trimmed for it |
| A link's pace goes by its median delay | A narrow link queues in bursts. `narrow-gateways` had 125 of 200 segments on time, against 161 before. By the worst delays it has 161 and 165 |
| Take a tenth off whenever the lag stands, even if it does not grow | Channels went to the other gateway, until that had 545 of 760 and fell over. Dropped, after one run |
| A returning channel takes the date that its playlist group gives it | That is a new one after 12 s of refusal, so those that still waited put it out again in turn |
| Cutting here relieves this gateway | Its viewers watch other gateways' channels. One stayed late with half of its own refused |

Giving up the segments under way of channels that have just been refused would halve the time until a cut works. It was not built, since each would be a paid gap.

## The price

A squeeze of 2 to 6 s now costs refusals, where it cost lateness. An upgrade on a machine that it filled for 6 s refused 88 of 15,000 segments.
The package grew from 1,569 lines to about 1,710. The holds and the known good demand went, and the order, the ledger and the measure of what is served came.

Each gateway cuts by its own trouble, and refused channels do not move to one that has no room. So a gateway that has cut deeper than the others can refuse channels that are older than those they carry.

## Results

On 155 machines, `kestrel-peak` had no incomplete segment in two runs, against 9,738, with other changes of the same day. In the second, gateways refused 49 requests for the link and 520 for CPU, and each went elsewhere.

The rest ran on cores of their own, of which the host stole 0.3% or less. Their speed moved by a third from run to run, and once by half. Each row is one run, unless it has several figures.

| Shortage | Offered | Whole, from 5 s in | Of the refused, in the older half | Gaps | All whole again after |
|---|---|---|---|---|---|
| Three small gateways, 1 core to 0.67 | 370 | 312. In a ramp beside it, 305 to 330 fitted | None | 0 | 6 s |
| Two large gateways, 1 core each to 0.67 | 880 | 692. **In a later ramp, 900 fitted**, so at most 0.77 | None | 0 | 4 s |
| Three small gateways, 1 core to 0.45, of which they had used 0.67 to 0.88 | 330 | 89; 54; 91 | 26 to 36% | 1; 15; 34 | 4 s |
| The same on a core so slow that they had used 0.92 and 0.95 | 330 | **0; 3** | 43% | 56; 123 | Not in 8 s |

The outside test passed in the third row's runs, and **failed in the fourth's**. Its control ran on that slow core too, refused a third of its segments with no shortage, and could not tell. One run of the third row broke P9 once, by a fetch.
Four runs of the build before passed it, with 0, 0, 1 and 146 gaps.

| With earlier builds of this design | Incomplete | Gaps | Of the refused, in the older half |
|---|---|---|---|
| `starved`, on 7 cores | 16,510 refused, against 23,971 | 0 | 8% |
| `squeezed`, twice | 2,667 and 2,887 refused | 1; 0 | 13%; 21% |
| A quarter of `kestrel` on 8 cores, with 7% of each taken | None | 0 | |
| The same with 1,850 channels in place of 1,500, which is more than fits even without that | 12% | 0 | 2% |

Ten ffmpeg encoders sent over RTMP to gateways that ran for a quarter of the time. Only the newest three lost segments. They stayed connected, the log had the cause for each, and `status` named the CPU. No player was watching.

The last build was not run on `starved`, `squeezed` or `kestrel`. No build of this design was run on `flood`, `crowd`, `redialling-readers` or `rolling-restart`.
