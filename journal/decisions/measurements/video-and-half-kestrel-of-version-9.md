# Real video and half of Kestrel, beside the last release and the first version

**The question.** Did the work on overload and on full size cost anything where there is room to spare?

## The method

One AMD EPYC virtual machine of 32 cores ran `1dcd928f`, `19020d4` and `d6a654cc` in that order, three times. Each had its own lab and a new seed.
`real-video-waits` had 8 cores and ffmpeg 9.0.2, with `video.reference=false`. `half-kestrel` ran beside it on the other 24, so its figures are for fewer cores than earlier ones.
The lab of `19020d4` has no real video, so that version ran only `half-kestrel`, for 30 s and on the same 24 cores.

Semicolons separate the rounds. Times are in ms.

| `real-video-waits` | 720p30: p50 | p99 | 1080p60: p50 | p99 | The copy's mean | Stolen, % |
|---|---|---|---|---|---|---|
| `1dcd928f` | 84; 84; 79 | 116; 99; 98 | 104; 85; 87 | 144; 117; 125 | 3.7; 3.4; 4.4 | 2.5; 0; 0.1 |
| `d6a654cc` | 76; 75; **576** | 91; 87; **1,660** | 93; 88; **1,430** | 124; 117; **4,560** | 1.7; 1.8; 6.2 | 0.2; 0; **37** |

No segment was incomplete, and every audit was clean.

| `half-kestrel` | p50 | p99 | p99.9 | Incomplete | Gateways' cores | A gateway's peak MB | Stolen, % |
|---|---|---|---|---|---|---|---|
| `19020d4` | 415; 415; ∞ | 531; 529; ∞ | 881; 889; ∞ | 0; 0; **33,163** of 45,000 | 3.4; 3.4; 3.9 | 316; 316; 406 | Its lab does not say |
| `1dcd928f` | 45.6; 37.3; 37.6 | 289; 82; 85 | 631; 151; 171 | 0; 0; 0 | 7.5; 6.8; 6.9 | 1,387; 1,170; 1,184 | 4.0; 0.1; 0.1 |
| `d6a654cc` | 38.1; 37.6; 5,370 | 80; 80; ∞ | 138; 132; ∞ | 0; 0; **30,945** of 90,000 | 7.0; 6.8; 7.6 | 1,168; 1,189; 1,323 | 0.3; 0.1; **39** |

## What they show

- **The third round met a host that took over a third of the CPU,** from the run of `19020d4` on. So the new build has two quiet runs, and not three.
  In that round it had 5,388 gaps and 24,826 refusals, nearly every player stalled, and **the audit broke P2 223 times**. That record was not kept, and the breaks are not traced. `19020d4` had 3,664 gaps and a clean audit, under its older rules.
- On a quiet host nothing got worse. `half-kestrel` has the same median and cost, and its p99.9 is 132 to 138 ms against 151 to 171.
- 720p30 is 4 to 9 ms quicker, of which [the early copy](../gateways/early-copy.md) explains 2. At 1080p60 the ranges overlap. A run has only 25 segments of each.
- The first version waits eleven times as long at the median, since it transcodes a segment only once that has ended. Its gateways take half of the CPU, and about a quarter of the memory.

Two earlier pairs, on ffmpeg 5.1 with six cores for workers, compared the early copy's first build with the one before. Its medians were 115 and 99 ms against 87 and 118 at 720p30, and 132 and 168 against 122 and 160 at 1080p60. They differed mostly in the workers' own time.
