# Noticing a freeze sooner

## The problem

In an eighth of `kestrel`, 33 of 32,580 segments waited over 218 ms for a rerun after a freeze or a death. That alone is the whole of the slowest 0.1%.
Such a segment waits for the notice, 140 to 260 ms, and then for its top rendition, 440 to 580 ms where it takes 400 alone, less what was left of it.
Each 10 ms off either is 10 ms off this part of the tail.

## What was tried

To have enough cases, workers froze eight times as often, for 50 s on 8 quiet cores. So these p99.9 are far above the scenario's.

| | p99, ms | p99.9 | Work |
|---|---|---|---|
| Before | 123, 212, 218 | 636, 672, 736 | 1.09 |
| Hedge a segment near its end after 85 ms of silence | 246, 288, 319 | 609, 642, 675 | 1.12 |
| That, and one worker in 16 kept empty for reruns | 232, 263, 297 | 573, 682, 722 | 1.12 |
| Neither. A long freeze no longer earns a longer silence, and piled-up work counts | 128, 134 | 555, 581 | 1.09 |
| That, with a heartbeat every 40 ms and not 70 | 108, 127 | 531, 535 | 1.08 |

I had taken an early hedge for nearly free, since it is cancelled if the worker speaks. It is not. A worker that lags has its coins flipped again, and a referee's run that begins at the end takes 400 ms.
One heartbeat in some dozens is 15 ms late, so the false alarms cost more than the true ones saved. The empty workers showed no gain.

The faster heartbeat gains about 30 ms, and I did not take it. On real machines at real sizes, 519 segments had already seen a stall for 15 real freezes, and it would make more. Its cost in CPU was not measured.

No hedge for mere lag while under an eighth of the fleet is free was tried too. With real video on full workers, 4 to 8% of jobs were still cancelled, so it was dropped.
