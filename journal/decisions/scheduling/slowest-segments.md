# What the slowest segments wait for

Replaced in part by [referees that keep up](../checks/referees-that-keep-up.md).

Follows [the scheduler's part of the tail](tail.md).

## The problem

`half-kestrel` waited 41, 104 and 212 ms at p50, p99 and p99.9, for targets of 35, 90 and 170. A run has only 90 segments past p99.9, and needs 32 quiet cores.

## The model

So the model that was once thrown away was written again, and kept. It plays a scenario against real schedulers and the lab's own simulated cores, on a simulated clock. A minute takes 35 s of one core.

```sh
go test ./internal/lab/fleet -run Model -v -scenario half-kestrel -set seed=2 -stories 100
```

It has no network, ledger or real CPU. It gave 31, 65 and 156 to 193 ms. That put p99 outside the scheduler, in [the gateway's garbage collector](../gateways/cores-for-the-collector.md).
Its slowest 90 segments waited for these, as the mean of four seeds:

| The last result was of | Segments | Because |
|---|---|---|
| A rerun | 47 | A worker froze or died in the last half second. Noticing takes about 140 ms, and the top rendition 430 |
| A check | 16 | It started late, on a random worker, and took 450 to 720 ms. Its first worker was lost, or the first copy's worker was accused |
| A first copy | 14 | One job was five times slower than usual, yet each chunk was within the grace of 150 ms |
| A referee | 12 | The frozen worker had the whole source, and could still differ |

## Each change in the model

Four seeds of 90,000 segments. p99.9 lies on a cliff, where the reruns begin, so the mean of the slowest 0.2% is the steadier figure.

| | p99.9, ms | Mean past p99.8 | |
|---|---|---|---|
| Before | 193; 190; 156; 173 | 255 | |
| Only: three slow chunks in a row buy a hedge | 158; 211; 120; 120 | 247 | Kept |
| Only: a late check goes to an idle referee | 176; 182; 177; 177 | 242 | Kept |
| Both | 98; 97; 122; 127 | 207 | Each had hidden the other's gain |
| Both, and a late rerun's top rendition on a referee | 99; 97; 99; 122 | 195 | Too little for moving paid work to referees |
| Both, and six choices of worker in place of three | 102; 111; 167; 99 | 209 | |
| Both, and no rerun beside a referee that must run anyway | 101; 130; 152; 106 | 211 | |

The trials are in [a patch](slowest-segments.trials.patch) against `40dd3faa`. A slow chunk had 40 ms of grace in them.

**A check cannot go to the idlest worker,** because a cheat can always seem idle. A referee cannot cheat, so it may be chosen by speed. It takes a late check only while half of its cores stay free, counting a whole core for each late task.
Credit is a rate, and would have let a lost gateway's checks queue there.

**Slow chunks are timed one by one,** so a real engine's slow start is one slow chunk. The rule should seldom fire on ffmpeg, where such a job falls behind real time and is hedged already. It was not measured there.

## With brief pauses on workers

[Those pauses](urgent-first.md) shorten the median, but a paused chunk looks slow. Hedges count tasks, of 433,000.

| In the model | p50, p99 | p99.9 | Mean past p99.8 | Hedges |
|---|---|---|---|---|
| No pauses, and 40 ms of grace | 31, 64 | 121; 141; 108; 124 | 215 | 1,640 |
| No pauses, and 70 ms | 31, 64 | 146; 114; 159; 141 | 222 | 760 |
| Pauses of 60 ms, 40 of grace, and the hedge's coin | 28, 53 | 245; 205; 180; 186 | 249 | 15,250 |
| Pauses of 30 ms, 40 of grace, and the hedge's coin | 28, 54 | 137; 92; 145; 76 | 199 | 5,900 |
| **Pauses of 30 ms, and 70 of grace** | 28, 55 | 95; 134; 114; 158 | 206 | 960 |

A needless hedge is dear. A result that has lagged has its coins flipped again, so one such segment in five waits 400 ms for a referee.
[Using the hedge's coin](slowest-segments.hedges-coin.patch) for that flip gained little by itself: 210 against 215. It also failed `TestCheatThatDrawsAHedgeAndCatchesUpIsStillSampled`, whose cheat knows that coin. It was dropped.

## On 32 cores

Each pair ran in turn, with no incomplete segment.

| `half-kestrel` | p50, ms | p99 | p99.9 |
|---|---|---|---|
| `0855db6f` | 41.4; 40.8; 40.2 | 119; 110; 96 | 235; 216; 258 |
| Slow chunks and late checks | 41.5; 41.4; 40.6 | 119; 110; 98 | 203; 208; 197 |
| Those, for 30 s | 41.3; 39.8; 39.6 | 120; 93; 94 | 202; 231; 250 |
| And the collector's cores, and pauses of 60 ms | 36.6; 36.2; 36.0 | 98; 87; 89 | **442; 450; 451** |

The last row's p99.9 is the needless hedges, which cancelled 3.3% of tasks. I had modelled the pauses only without the rule for slow chunks, or at 30 ms.

**The code that was kept has no run on a quiet host, so none of the three targets has been shown to hold.** Its one benchmark met a host that withheld over half of the CPU, and both builds were overloaded:

| Of 90,000 segments | Refused | Gaps |
|---|---|---|
| `0855db6f` | 56,258; 57,494; 18,393 | 2,161; 14; 14 |
| `70a29532` | 48,619; 32,814; 34,059 | **3,768; 3,490; 2,601** |

No promise broke. The extra gaps are not traced. [The quick return](../overload/back-after-a-shortage.md), moves away from a slow gateway, and the shared plan all came between those builds.
Busy loops on four cores did not reproduce them: two runs with the quick return, and two without, had no gap.
Nor did three builds side by side on eight cores each, from which real-time loops took 20% and 70% in turn, for 7 s each. `0855db6f` had 936 gaps in 75,000, the new build 917, and the new one without the quick return 700.
With no loops, none had a gap, and the new build listed 7% fewer segments. So the host's own changes between runs are the likelier cause.

`affc870a` later ran beside each release. Each build had two cores for all of `base` with 1,000 channels, and the cores were swapped in every second pair. Admission refused about 13,000 of the 20,000 segments in each run, and the rest filled the cores.

| Beside | The release's gaps | Those of `affc870a` |
|---|---|---|
| `0855db6f` | 193; 0; 56 | 952; 0; 903 |
| `f416694f` | 3,238; 1,990; 1,585 | 1,545; 1,232; 1,630 |

So at the limit of its CPU it did make more gaps than `0855db6f`, in two of three pairs, though its gateways used the same 0.8 cores. Two more runs of it alone had 353 and 0. The cause is not traced. Each of those two builds had its own lab, which shares the cores.
One run of `0855db6f` broke P9 14 times, and one of `affc870a` showed 6 gaps late, against P2.
The pairs with `f416694f` ran later, under one lab, and show no rise since that release. All six broke P2 or P9: `f416694f` 1 to 14 and 3 to 21 times, and `affc870a` 0 to 4 and 0 to 88 times. Those were not traced. No run broke P10.

On a host that was merely busy, `kestrel` left 0, 15 and 874 segments incomplete, against 3,588, 33,716 and 26,749. Its best p99.9 was 586 ms, for a target of 400.
One run there of `half-kestrel-low-latency` waited 41, 98 and 239 ms.

On a quiet machine of 32 cores, `7b747387` ran once each, for 60 s. Nothing was incomplete, no player stalled, and the audits were clean. `0855db6f` was not run beside it.

| | p50, p99, p99.9, ms | Target | Gateway cores |
|---|---|---|---|
| `kestrel` | 50, 158, 292 | 400 at p99.9 | 11.2, for a target of 8 |
| `half-kestrel` | 35.4, 79, 127 | 35, 90, 170 | 6.5 |

`kestrel` then ran in turn with the release, on a busy host. The first figure of each run is how long its CPUs waited for the host's.

| | Waited, s | Incomplete | p99.9, ms | Stalls | Gateway cores |
|---|---|---|---|---|---|
| `0855db6f` | 19; 217; 2 | 0; 452; 0 | 1,260; ∞; 738 | 67; 4,489; 0 | 12.0 to 12.2 |
| `444bec80` | 177; 48; 32 | 39; 0; 0 | 4,180; 506; 524 | 8,339; 0; 0 | 11.4 to 12.0 |

**The new build's first run broke P10 32 times.** In one case, a gateway bought a rendition from two more workers at one instant, 1.6 s after the first of two right results had been sent. The record was not kept. [Runs that repeat it](../../bugs/payments/bought-again-on-a-busy-host.md) show takeovers from a frozen gateway.

## What limits it now

| | Floor | The rest |
|---|---|---|
| p50 | 25 ms for the last frame, which is 125 ms long in this load | 3 ms of sharing cores, 4.4 to commit, and 3.4 for the gateway, the copy and the reader |
| p99 | 50 ms on a worker of half the speed | Busy workers, and 10 ms in the gateway |
| p99.9 | 400 ms for a rerun, less what was left of the segment | 140 ms to notice a freeze. Freezes and cheats delay about 0.09% of segments, so a few more move p99.9 by 100 ms |
