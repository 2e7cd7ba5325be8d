# When the largest operator freezes

## The problem

In a tenth of `kestrel-peak` on 20 machines, 642 of 764 late segments came in the 15 s after the largest operator froze. p99 was 1.8 s for 10 s, against a target of 1 s at p99.9.

## The cause

That network has 15 operators, so the largest has 30% of the workers. The rest are then about 92% full, and must also redo half a segment of each channel that was lost: about 90 core-seconds, with 26 cores to spare.
Threads share a worker's cores equally, so a rerun's top rendition takes 1.2 to 1.7 s where it takes 0.4 alone. It has then lagged, so one segment in five also waits 0.45 s for a referee.

[The model](slowest-segments.md#the-model) shows the same, with 600 channels on 15 gateways. Each row is the mean of eight seeds of 4,800 segments. The trials are in [a patch](operator-freezes.trials.patch) against `f4db07a0`, with their letters.

| Trial | Over 450 ms | Over 1 s |
|---|---|---|
| None | 226 | 80 |
| `s`: no late rerun of a top rendition on a slow worker | 224 | 70 |
| `d`: a late rerun is not split | 229 | 94 |
| `o`: reruns may always overbook a worker | 206 | 71 |
| `b`: no hedge while under an eighth of the fleet is free | 206 | 78 |
| `QAH`: for 3 s after the loss, a worker's backlog excuses lag, and nothing is hedged | 167 | 70 |
| `h`: no hedge at all, as a bound | 176 | 58 |
| `f`: no second coin for a result that lagged, as a bound. It would weaken a check | 158 | 55 |
| `p`: for a rerun, a worker pauses segments in their first 750 ms for 500 ms, and not 100 | 195 | 51 |
| `QAHp` | 134 | 42 |
| `r`: a late rerun's top rendition goes to a referee that has room | 147 | 39 |
| `rR`: all of it does | 84 | 21 |

The target allows about 18 over 1 s. The model also leaves 46 to 75 segments short of a rendition in every row, where the real run left none. I did not find out why.

**At full size the largest of 150 operators has 18%.** With that share, on 45 gateways and with 10,800 segments, the model has 6 over 1 s and none incomplete, as the mean of four seeds. A minute of that network allows 54.

## What was chosen

Nothing. No rule of the scheduler's gains much, since the cores are not there.
Referees help only because this scenario gives them a quarter as many cores as the fleet has, where the manual asks for 1%. And [their links fill first](../checks/referees-that-keep-up.md).
Longer pauses are the one honest gain. But a real 720p30 job takes 0.55 of real time, and not the model's 0.2, so it would recover from such a pause only after its gateway had [hedged it](urgent-first.md#what-a-gateway-made-of-that). I did not try it with ffmpeg.

So the remedy is capacity: without the operator, the fleet was about 76% full in the case that met the target, and 92% in the one that did not.
