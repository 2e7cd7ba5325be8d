# Streaming: the policies that were compared

[Streaming](streaming.md) left four choices open: the size of a chunk and whether a ladder stays together, what is sampled,
how soon a lagging attempt is hedged, and whether a channel keeps its worker. Each rival was built, and run against the default.
Every default stays. The one close call is the steady worker.

Commit ad1e53b holds the rivals, behind the environment variable `VARIANT`. Commit c3a5122 removes them.

## How they were measured

Three runs went side by side, on ten cores each of a 32-core virtual machine whose host is shared. Each had two gateways,
16 s of warm-up, and `settle_s: 0`, so unpaid wins were not audited.

| Load | Is |
|---|---|
| cost | `uneven-cost`, scaled down |
| far | `uneven-far-workers`, scaled down |
| narrow | 50 channels of 1.5 MB, each rendition fetched. Gateways have 1 Gbit/s, and 16 workers 100 Mbit/s and 10 ms. A worker freezes every 10 s |

Round A ran 01114de for 30 s, with a sixth of `kestrel`'s channels, workers and faults (narrow warmed up for 10 s).
That took about 16 cores, which was a mistake: runs marked † collapsed or were badly slowed, the default's among them, and say little of
a policy. Round B ran be26ab0 for 20 s with a twelfth, and ran out of time before `apart`, `chunk-125` and `chunk-500`.

Each row is one run. A p99.9 rests on 5 to 15 segments, and in narrow it is the slowest one, so ignore differences of a third or less there.
Waits are in ms, and ∞ means too many incomplete segments. CPU is in real cores: a worker's covers its protocol, as its encoding is simulated.

### Cost

| Policy | Round | p50 | p99 | p99.9 | Incomplete | Work | Pay | Sends | Gateway cores | Worker cores |
|---|---|---|---|---|---|---|---|---|---|---|
| default | A | 179 | 1930 | 3200 | 0 | 1.154 | 1.083 | 1.35 | 1.87 | 2.30 |
| `chunk-125` | A | 155 | 1480 | 2830 | 0 | 1.141 | 1.079 | 1.33 | 2.11 | 2.92 |
| `chunk-500` | A | 44 | 1750 | 2880 | 0 | 1.147 | 1.081 | 1.34 | 1.92 | 1.89 |
| `chunk-1000` | A † | 4560 | ∞ | ∞ | 5384 | 1.651 | 1.356 | 2.10 | 2.37 | 1.57 |
| `apart` | A † | ∞ | ∞ | ∞ | 7824 | 1.217 | 1.238 | 4.81 | 2.43 | 2.25 |
| `ladders` | A | 58 | 1370 | 2530 | 0 | 1.140 | 1.078 | 1.17 | 1.97 | 2.13 |
| `grace-50` | A † | ∞ | ∞ | ∞ | 10706 | 1.173 | 1.162 | 1.38 | 1.57 | 0.98 |
| `grace-400` | A † | 5930 | ∞ | ∞ | 6426 | 1.120 | 1.104 | 1.30 | 2.22 | 1.33 |
| `steady` | A | 60 | 498 | 1320 | 0 | 1.091 | 1.074 | 1.25 | 1.87 | 2.09 |
| default | B | 29 | 1080 | 1970 | 0 | 1.132 | 1.071 | 1.33 | 1.09 | 1.16 |
| `chunk-1000` | B | 46 | 2170 | 3150 | 0 | 1.390 | 1.082 | 1.62 | 1.24 | 0.96 |
| `ladders` | B | 34 | 1050 | 2230 | 0 | 1.124 | 1.069 | 1.15 | 1.30 | 1.34 |
| `grace-50` | B | 28 | 1180 | 2060 | 0 | 1.121 | 1.069 | 1.30 | 1.19 | 1.19 |
| `grace-400` | B | 29 | 1150 | 2490 | 0 | 1.115 | 1.071 | 1.29 | 1.23 | 1.27 |
| `steady` | B | 27 | 401 | 1490 | 0 | 1.086 | 1.067 | 1.25 | 1.19 | 1.19 |

### Far

| Policy | Round | p50 | p99 | p99.9 | Incomplete | Work | Pay | Sends | Gateway cores | Worker cores |
|---|---|---|---|---|---|---|---|---|---|---|
| default | A | 300 | 1460 | 2560 | 0 | 1.162 | 1.098 | 1.40 | 1.76 | 2.42 |
| default | A † | 4050 | ∞ | ∞ | 4901 | 1.351 | 1.347 | 1.81 | 2.17 | 1.81 |
| default | A † | 1800 | ∞ | ∞ | 918 | 1.231 | 1.173 | 1.58 | 2.29 | 2.18 |
| default | A † | 792 | ∞ | ∞ | 4170 | 1.157 | 1.111 | 1.36 | 1.87 | 1.68 |
| `chunk-125` | A † | 1850 | ∞ | ∞ | 2653 | 1.176 | 1.133 | 1.42 | 2.10 | 2.23 |
| `chunk-500` | A | 292 | 1390 | 2460 | 0 | 1.166 | 1.094 | 1.41 | 1.77 | 2.05 |
| `chunk-1000` | A † | 2530 | ∞ | ∞ | 5739 | 1.489 | 1.152 | 1.79 | 2.16 | 1.36 |
| `apart` | A † | ∞ | ∞ | ∞ | 9403 | 1.266 | 1.280 | 5.00 | 2.18 | 2.01 |
| `ladders` | A | 301 | 1420 | 2170 | 0 | 1.166 | 1.102 | 1.23 | 1.74 | 2.30 |
| `grace-50` | A † | ∞ | ∞ | ∞ | 11241 | 1.186 | 1.142 | 1.37 | 1.61 | 0.85 |
| `grace-400` | A † | 8420 | ∞ | ∞ | 7386 | 1.111 | 1.096 | 1.28 | 2.04 | 1.31 |
| `steady` | A | 252 | 1420 | 2570 | 0 | 1.135 | 1.090 | 1.33 | 1.73 | 2.28 |
| default | B | 164 | 740 | 1860 | 0 | 1.139 | 1.089 | 1.38 | 1.38 | 1.36 |
| default | B | 159 | 777 | 1880 | 0 | 1.129 | 1.079 | 1.36 | 1.09 | 1.11 |
| default | B | 160 | 703 | 1830 | 0 | 1.125 | 1.077 | 1.36 | 1.17 | 1.17 |
| `chunk-1000` | B | 180 | 1970 | 2580 | 0 | 1.433 | 1.095 | 1.71 | 1.43 | 1.07 |
| `ladders` | B | 170 | 753 | 1940 | 0 | 1.124 | 1.075 | 1.19 | 1.33 | 1.32 |
| `grace-50` | B | 164 | 780 | 1950 | 0 | 1.145 | 1.089 | 1.39 | 1.34 | 1.31 |
| `grace-400` | B | 167 | 883 | 2170 | 0 | 1.136 | 1.089 | 1.36 | 1.35 | 1.35 |
| `steady` | B | 153 | 814 | 1940 | 0 | 1.143 | 1.094 | 1.34 | 1.29 | 1.29 |

### Narrow

| Policy | Round | p50 | p99 | p99.9 | Incomplete | Work | Pay | Sends | Gateway cores | Worker cores |
|---|---|---|---|---|---|---|---|---|---|---|
| default | A | 84 | 129 | 833 | 0 | 1.061 | 1.053 | 1.25 | 0.56 | 0.65 |
| `chunk-125` | A | 70 | 105 | 795 | 0 | 1.064 | 1.053 | 1.24 | 0.60 | 0.69 |
| `chunk-500` | A | 72 | 241 | 1090 | 0 | 1.059 | 1.047 | 1.23 | 0.52 | 0.57 |
| `chunk-1000` | A | 784 | 1410 | 2130 | 0 | 2.095 | 1.075 | 2.46 | 0.69 | 0.64 |
| `apart` | A | ∞ | ∞ | ∞ | 609 | 1.442 | 2.200 | 5.64 | 0.80 | 1.02 |
| `ladders` | A | 82 | 123 | 263 | 0 | 1.076 | 1.065 | 1.10 | 0.54 | 0.56 |
| `grace-50` | A † | ∞ | ∞ | ∞ | 739 | 2.837 | 128.757 | 4.57 | 1.00 | 1.47 |
| `grace-400` | A | 93 | 158 | 1290 | 0 | 1.057 | 1.049 | 1.23 | 0.66 | 0.75 |
| `steady` | A | 84 | 160 | 1030 | 0 | 1.054 | 1.038 | 1.21 | 0.52 | 0.57 |
| default | B | 81 | 121 | 1140 | 0 | 1.063 | 1.053 | 1.25 | 0.51 | 0.58 |
| `chunk-1000` | B | 772 | 1330 | 2000 | 0 | 2.101 | 1.066 | 2.45 | 0.60 | 0.66 |
| `ladders` | B | 87 | 273 | 1050 | 0 | 1.069 | 1.056 | 1.09 | 0.60 | 0.69 |
| `grace-50` | B | 86 | 174 | 1030 | 0 | 1.073 | 1.060 | 1.26 | 0.64 | 0.80 |
| `grace-400` | B | 83 | 133 | 993 | 0 | 1.054 | 1.044 | 1.22 | 0.54 | 0.62 |
| `steady` | B | 82 | 245 | 847 | 0 | 1.061 | 1.049 | 1.24 | 0.55 | 0.64 |

## What each comparison says

**The longest chunk stays 250 ms.** 125 ms gained 14 ms at the median on narrow links, and cost workers 6 to 27% more CPU. 500 ms used
12 to 18% less, but nearly doubled narrow's p99 in its one run. Neither is clearly better; the waits of cost in round A follow the machine's load more than the policy.
1,000 ms is worse everywhere, with work of 1.4 to 2.1. It also breaks P10, "a source is closed only if its sender failed":
the gateway probably takes a sender that is silent for so long to be slow. If so, this rival measures that rule too, and not only the chunk.

**A ladder stays together.** Apart, a source is sent about five times and not 1.25 to 1.4. That filled the narrow links on a machine with CPU to spare, and
all three loads collapsed. The audit then found breaches of P8 (an earned ticket was void) and P10.

**Each job has its own coin.** One coin for a ladder cuts the sends of a source by 12 to 14%, and changes neither waits nor CPU. But a cheat then faces
one coin for four outputs, and publishes 2.7 times as many. The default already meets the target of 1.35 sends, except with far workers or slow service.

**The grace stays 150 ms.** In round B, 50 ms added 0.01 to work in two loads, and shortened no tail. 400 ms saved at most 0.02, and its p99.9 was
15 to 26% longer in cost and far. We expected a clear trade here, and these runs are too short to show one.

**Each segment gets a fresh worker.** Where channels' costs differ, a steady worker is better in both rounds: p99 is 401 ms against 1,080, and
work 1.09 against 1.13. Probably a placement that fitted last time fits again. It gains nothing on far workers, narrow links, or
segments that end at one instant (282 / 442 / 1,140 ms). A cheat publishes no more with it, but the harm falls on few channels: up to five wrong
segments in a row and eight in all, against two and three. A steady worker can also tell a first copy from a check, since a check comes from a channel that is not its own.
`sample-leak` was not run against that. So the default stays, and this is the rival to try again.

## Cheats

250 channels ran for 100 s on 01114de, with 40 honest workers. Twelve cheats made every output wrong after 100 jobs, and came back twice with new keys.
Six did so only for 720p, and three for a tenth of their jobs. All 45 keys were caught in each run, no honest worker was convicted, no segment was incomplete, and the audit was clean.
Each cell has three runs.

| | Default | `ladders` | `steady` |
|---|---|---|---|
| Wrong outputs published for each key that always cheats | 9.4, 5.0, 6.6 | 21.4, 22.6, 13.6 | 5.8, 3.5, 3.9 |
| For each that cheats on 720p | 4.3, 2.2, 3.3 | 8.0, 5.5, 4.3 | 7.3, 6.3, 1.2 |
| For each that cheats rarely | 4.3, 1.3, 5.7 | 4.7, 1.7, 2.3 | 0, 12, 4 |
| By the worst key | 40, 20, 29 | 76, 83, 52 | 53, 27, 32 |
| In all | 378, 198, 275 | 833, 851, 521 | 252, 199, 161 |
| Longest run of wrong segments in one channel | 2, 2, 2 | 4, 3, 3 | 5, 3, 2 |
| Most wrong segments in one channel | 3, 2, 3 | 4, 4, 4 | 8, 7, 6 |
| Sends of a source | 1.29, 1.29, 1.29 | 1.14, 1.12, 1.13 | 1.28, 1.27, 1.28 |
| Work | 1.11, 1.11, 1.11 | 1.12, 1.11, 1.12 | 1.09, 1.09, 1.10 |
| Pay | 1.08, 1.08, 1.08 | 1.09, 1.09, 1.08 | 1.07, 1.07, 1.07 |
| Gateway cores | 0.48, 0.46, 0.50 | 0.47, 0.50, 0.50 | 0.47, 0.48, 0.53 |
| Worker cores | 0.53, 0.51, 0.54 | 0.50, 0.50, 0.51 | 0.50, 0.53, 0.54 |
| Wait at p50 | 33, 33, 33 | 33, 34, 33 | 33, 33, 34 |
| At p99 | 100, 150, 103 | 128, 79, 97 | 68, 72, 102 |
| At p99.9 | 839, 849, 861 | 871, 647, 741 | 733, 722, 756 |

## Against whole segments

The baseline is 142d7aa, and the two builds ran alternately. The target is a p99.9 at least twice as fast.
Each cell has three runs, as p50 / p99 / p99.9.

| Scenario | Round | Baseline | Streaming |
|---|---|---|---|
| `uneven-same-instant` | B | 1460/2110/2450, 1490/2070/2420, 1430/2080/2360 | 347/506/1120, 278/423/1340, 314/482/1110 |
| | A | 1660/2310/2600, 1500/2230/2560, 1640/2640/2760 | 801/1850/3280, 676/2360/3150, 839/5850/∞ † |
| `uneven-far-workers` | B | 625/1500/2000, 618/1370/1940, 638/1450/2120 | 164/740/1860, 159/777/1880, 160/703/1830 |
| | A | 2790/∞/∞ †, 777/∞/∞ †, 2670/∞/∞ † | 4050/∞/∞ †, 300/1460/2560, 792/∞/∞ † |
| `uneven-slow-service` | B | 1830/2360/3880, 1830/2380/4030, 1830/2370/3110 | 258/2400/4160, 254/2360/3560, 257/2620/4620 |
| | A | 1840/2380/4030, 1840/2760/4080, 1830/2570/4300 | 319/1900/2890, 310/2010/2750, 312/1870/2910 |

In round B the median is four to seven times as fast, but the target is met only for the same instant, in two runs of three.
Far workers gain about 1.1 times at p99.9. Slow service gains nothing, and two of its three runs had one incomplete segment, as did one in round A; the baseline had none.
The cause of these tails was not found. They have not been timed at full size here.

## What the audit found

The default was clean in round B. In round A, four overloaded runs broke P10, "a rendition is bought once, checks and hedges apart", as did two of the baseline's.
For example: "gateway-1 bought channel-510/240p position 14 from worker-71 at 20.922s, though 1 earlier attempts gave right results, the first from worker-12 at 18.043s".

One run of `chunk-500` with far workers, which had no incomplete segment, broke P3, "a wrong output that met a check is not listed". Its record was not kept, and the cause is unknown.
