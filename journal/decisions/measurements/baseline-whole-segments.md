# The baseline for streaming: whole segments

**`142d7aa`** still sends whole segments, as the release `19020d4` did. Its lab has simulated cores, real video, shaped links and sweeps.
The streaming design is measured against it.

In short: a real channel waits 1.2 times what ffmpeg needs for its top rendition, and workers keep 35% of what would fit their cores.
All three cliffs that were measured by hand on `19020d4` show in the lab. The one in gateway CPU [needed longer points](#the-cliff-in-gateway-cpu).

## The machine and the commands

One virtual machine with 32 cores of AMD EPYC, Go 1.26.8 and ffmpeg 5.1.9. The runs were made as root, one at a time.

```sh
tombola-lab run scenarios/NAME.yaml --report NAME.json --plot NAME.svg      # kestrel, real-video
tombola-lab sweep scenarios/NAME.yaml --report NAME.json --plot NAME.svg    # sweep-*
```

**The machine had other work throughout,** and pinning does not keep that off a node's cores. So the knees are lower bounds. A later
build that beats one by less than the spread below has shown nothing: run both in turn. Every run that was made is here.

| Run | Cores of other work, in means of 10 s | `lab_late_ms` p99 |
|---|---|---|
| `kestrel`, first | 1 to 6, and one burst that filled the machine | 21 |
| `kestrel`, second | 2 to 9, and one such burst | 38 |
| `real-video` | 1 to 7 | 2 |
| `sweep-worker-ffmpeg`, first | 5 to 9 | 2 |
| The same, with priority (nice -10) | 1 to 15 | 2 |
| `sweep-gateway-cpu`, first | 5 to 19 | 2 to 9 |
| The same, with priority | 3 to 14 | 2 |
| `sweep-bandwidth` | 7 to 11 | 9 to 29, and under 0.5% of packets late |
| `sweep-worker-cpu` | 4 to 18 | 2 |

Those cores were sampled once a second, which misses short processes such as compilers.

## `real-video`

Workers had 16 cores. The floor is ffmpeg making the top rendition of one whole segment: 985 ms at 720p30, and 2,135 at 1080p60.
One channel of each format was on air at a time. Each figure rests on 12 segments for RTMP, and on 6 for the others.

| Wait, ms | 720p30 median | Over the floor | Longest | 1080p60 median | Over the floor | Longest |
|---|---|---|---|---|---|---|
| **RTMP** | **1,180** | **1.20** | 1,420 | **2,480** | **1.16** | 2,740 |
| SRT | 1,290 | 1.31 | 2,130 | 2,700 | 1.26 | 4,260 |
| Publisher | 1,180 | 1.20 | 1,450 | 2,800 | 1.31 | 4,650 |
| Upload | 1,120 | 1.14 | 1,140 | 2,260 | 1.06 | 2,520 |

The target over RTMP is 0.4. A continuous ladder takes 0.87 of a core at 720p30 and 2.05 at 1080p60, so 18.4 or 7.8 fit. Then 720p30 channels were added every 12 s:

| Channels on air | 4 | 6 | 8 | 11 | 15 | 19 |
|---|---|---|---|---|---|---|
| Channels that stayed whole | 4 | 6 | 2 | 8 | 0 | 0 |
| Whole segments, of those offered | 24 of 24 | 36 of 36 | 28 of 48 | 63 of 66 | 28 of 90 | 8 of 114 |

`whole_over_fit` is 0.44 against a target of 0.75, and even that flatters. It comes from the 8 of 11, one window after 8 channels had failed.
The most that all stayed whole was 6, or 33%. Each source was sent 7.86 times, against 1.35. `pay_ratio` was 1.04, and the audit was clean.

## `kestrel`

| | First | Second | Target | `19020d4`, whose workers slept |
|---|---|---|---|---|
| p50, ms (floor 400) | 592 | 615 | 80 | 416 |
| p99 (505) | 3,820 | ∞ | 177 | 531 |
| p99.9 (545) | 7,810 | ∞ | 327 | 895 |
| Incomplete, of 360,000 | 288 | 5,274 | 0 | 0 |
| `work_ratio`; `pay_ratio` | 1.091; 1.033 | 1.091; 1.041 | 1.10; 1.08 | 1.067; 1.058 |
| `source_copies` | 4.79 | 4.92 | 1.35 | |
| `declined_ratio` | 0.33 | 0.36 | 0.02 | |
| A stalled worker kept a job, median; longest, ms | 201; 5,010 | 204; 3,050 | 300 at most | 252 at most |
| Gateway cores; largest gateway, MB | 7.5; 613 | 8.1; 513 | 9.75; 400 | 6.5; 334 |
| Players that stalled, of 5,000 | 1,551 | 1,453 | | |
| `bought_as_check`; `bought_elsewhere` | 0.37%; 0.05% | 0.35%; 0.21% | 0.2%; 0 | |
| Excused cases of P2; of P9 | 0; 0 | 52; 1,555 | 0; 0 | |
| Findings of P10: a rendition was bought again | 1 | 4 | 0 | No such rule |

Each run lost all of its incomplete segments in one episode of 5 to 10 s, while 30 or 31 of the 32 cores were busy. The first came just as the
cheats turn, so they were suspected. The second run was calm at that time, and had its episode in the last 5 s.

**The design's own tail is about 2 s.** In 21 of each run's 24 windows of 5 s, p99.9 was 1,910 to 2,480 ms, or 3.5 to 4.6 times the floor, and the median 490 to 820.
Compare with that, and not with 7,810. The rest shows that a few seconds without spare CPU cost this design segments, and P10.

## Sweeps

Goodput is whole segments a second, as a share of that at the knee. The targets are 90% at 1.2 times the knee, and 80% beyond.

| Short of | Knee, channels | Whole a second | 1.2 × | 1.5 × | 2 × | 3 × | Past the knee: `pay_ratio` | Sends of a source | Findings |
|---|---|---|---|---|---|---|---|---|---|
| Worker CPU, ffmpeg on 10 cores, with priority | **4** | 2 | 36% (at 1.25) | 25% | 25% | 0 | Up to 1.08 | 5.3 to 13.6 | None |
| The same, without | 2 | 1 | No such load | 64% | 121% | 36% | Up to 1.07 | 11.4 to 20.1 | None |
| Simulated workers, whose slots carry 213 | **210** | 105 | 73% | 29% | 0 | 0 | 1.00 | 2.9 to 6.6 | None |
| Bandwidth, two gateways of 2 Gbit/s | **108** | 54 | 1% | 0 | 0 | 0 | 12 to 283 | 2.2 to 5.3 | 4 of P10, at 3 × |
| Gateway CPU, two of one core, with priority | **1,585** | 793 | 120% | 115% | 94% | 103% | Up to 1.47 | Up to 2.0 | 1 of P10 at 2 ×, and 16 at 3 × |
| The same, without | 1,321 | 661 | 77% | 120% | 121% | 127% | Up to 1.56 | Up to 2.3 | None |

The findings under short bandwidth are one segment's jobs, begun 6.6 s after its ingest. Those under short gateway CPU are renditions that were bought again.
At 3 times the bandwidth's knee nothing of value was listed, so `pay_ratio` is infinite there.

![Goodput with real ffmpeg workers](../../charts/baseline-worker-ffmpeg.svg)
![Goodput with simulated workers](../../charts/baseline-worker-cpu.svg)
![Goodput on narrow links](../../charts/baseline-bandwidth.svg)
![Goodput with gateways of one core](../../charts/baseline-gateway-cpu.svg)

- **The gateway's knee is too low, and so its shares are too high.** The search stopped at 1,585 because 1,736 lost 0.8%. Then 1,902 was listed whole, at 950 a second
  on 1.94 of the two cores. Against that, goodput was 96% at 1.25 times, 107% at 1.6, 78% at 1.7 and 86% at 2.5. The most in any run was 1,018 a second.
- [Earlier sweeps](../lab/lab-links.md#sweeps), on earlier commits, had knees of 2,739 for gateway CPU, 142 for bandwidth and 3 for ffmpeg. Whether the code or the machine lowered the first two is not known.
- A point lasts 14 s, so with ffmpeg it has only 14 to 84 segments.

## Against the measurements of `19020d4`

Those were made by hand, with camera footage and on other machines.

| | `19020d4` | `142d7aa`, in the lab | Reproduced |
|---|---|---|---|
| Median wait of 720p30 over RTMP | 0.9 and 1.12 s; 0.96 × floor | 1.18 s; 1.20 × | The wait, yes. The ratio is higher, since the lab's picture has a floor of 0.98 s where the footage had 1.16 |
| Of 1080p60 | 1.6 to 2.43 s; 1.19 × floor | 2.48 s; 1.16 × | Yes |
| Channels that stay whole on ten cores | 5 or 6, where 16 fit: 30 to 35% | 4, where 11.5 fit: 35% | The share, yes |
| Far past that | None whole at 24 | No whole segment at 12 | Yes |
| `kestrel` with one core for a whole ladder, as estimated | p50 1,060 ms, p99.9 2,420 | About 600, and 2,000 in calm windows | The tail, nearly. [Slots run out](../lab/lab-cores.md#what-one-path-shows), so renditions go apart and the median is lower |
| Bandwidth, at about 1.5 times the knee | 6% whole, `pay_ratio` 7.5, 4.9 sends | 11% whole at 1.09 times, 11.8 and 5.3; none at 1.5 | Yes, and steeper |
| Promises broken there | P8 and P9 | Neither | No. Cancels are [acknowledged](../payments/acknowledged-cancels.md) now, and the audit excuses a fetch that fails on a full link |
| Gateway CPU: whole a second at the knee | 1,049 | 793 to 950 | Roughly |
| At 1.2, 1.5, 2 and 3 times it | 39%, 13%, 6% and 0 | Never under 77% in points of 14 s. In points of 50 s, 40% at 1.25 times, 20% at 1.7 and 11% at 2.5 | Yes, in the longer points |

The `uneven-*` scenarios were not run.

## The cliff in gateway CPU

The sweeps above did not show it. The old collapse was mostly readers who timed out and dialled again, from a lab that had run out of ports,
so it might have been the lab's own. It is the gateway's.

These runs had four cores. So the two gateways shared one, with 1,000 viewers and 20 workers, and the lab had three. That is now `sweep-gateway-cpu`.
Here it is on `142d7aa`, with priority, `--knee 1000` and points of 50 s:

| Channels | 1,000 | 1,200 | 1,500 | 2,000 | 3,000 |
|---|---|---|---|---|---|
| Whole a second | 499 | 585 | 231 | 119 | 66 |
| Of the most, 585 | | | **40%** | **20%** | **11%** |
| In the worst 5 s | 493 | 495 | 79 | 42 | 13 |
| `pay_ratio` | 1.05 | 1.06 | 1.47 | 1.93 | 2.09 |
| `lab_late_ms` p99 | 3 | 3 | 13 | 13 | 8 |
| Findings | None | None | None | 11 of P10 | None |

The lab kept up, and each of its connections has an address of its own. The other runs were made without priority, while the machine's other work came and went:

| Build and lab | Point | Channels: whole a second | `lab_late_ms` p99 |
|---|---|---|---|
| `19020d4`, on a busy machine | 60 s | 1,000: 385. 2,000: 59. 3,000: 2 | 44; 2,850; 5,380 |
| `142d7aa`, in turn with those | 60 s | 1,000: 79. 2,000: 4. 3,000: 0.5 | 54; 72; 92 |
| `142d7aa`, on a quieter one | 60 s | 650: 325. 800: 400. 1,300: 554 | 3; 2; 4 |
| The same | 14 s | 1,000: 500. 2,000: 363 | 10; 9 |
| The same, with a core for each gateway and only two for the lab | 60 s | 2,300: 344. 3,800: 491 | 652; 9,730 |

- **Short points hide it.** 1,300 channels were whole for 30 s, and then fell to 54%. At 2,000, a point of 14 s kept three times what one of 50 s did.
- **The old lab made it look no worse.** It fell seconds behind in overload, yet its build listed more than `142d7aa` did under a lab that kept up.
- **A lab that falls behind hides it too,** since it then offers less. The last row is no measurement of the gateway.
- The first scenario, with a core for each gateway and enough for the lab, was not run with long points. So sharing a core may add to the collapse.
