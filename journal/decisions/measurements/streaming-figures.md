# The figures of the first streaming release

Replaced by [the manual](../../../docs/reference/performance.md).

This was the manual's page on performance at `586289e`. [The manual](../../../docs/reference/performance.md) has the present ones.

The *wait* is the time from a segment's last frame until an outside observer sees all of its renditions listed. The *floor* is the slowest rendition's
time as one whole segment on a healthy worker, which a network that sends whole segments cannot beat. A segment that lacks a rendition waits for ever.
[The lab](../../../docs/internals/lab.md) defines the scenarios and each figure.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
bin/tombola-lab run scenarios/NAME.yaml --report report.json --plot waits.svg
```

Unless a figure says otherwise, it is from one virtual machine with 32 cores of AMD EPYC, Go 1.26 and ffmpeg 5.1, which had other work too.
Bold figures miss their scenario's target. The journal has the commits, and the same runs with whole segments, for [real video](../gateways/streaming.md#results) and for [several machines](real-machines.md).

## Real video

`real-video`: real encoders send grainy pictures to ffmpeg workers on 16 cores. The floor is about 970 ms at 720p30, and 2,200 ms at 1080p60.
Each cell has the medians of two runs on an idle machine, with `settle_s=0`, of 12 segments for RTMP and 6 for the others. Both audits were clean.

| Wait, ms | 720p30 | 1080p60 | Worst, over the floor |
|---|---|---|---|
| RTMP | 125; 129 | 132; 134 | 0.13 |
| `tombola publish` | 153; 168 | 134; 157 | 0.17 |
| SRT | 278; 288 | 274; 273 | 0.29 |
| Uploads of finished files | 1,120; 1,160 | 1,360; 1,470 | 1.18 |

A finished file comes all at once, so nothing can start early.

The scenario then adds 720p30 channels. The most that stayed whole was **69%** and 78% of what fits those cores as plain continuous ffmpeg ladders.
The rest were refused, and each source was sent 1.28 and 1.19 times.

`real-video-freezes` freezes a worker for 3 s in every 5, at 55% of what fits. In one run at half its size, with four workers, the median was 148 ms. p99 was **2,060 ms**, or twice the floor, and **2** of 225 segments were incomplete.

## The reference load

`kestrel`: 6,000 channels and 12,000 jobs a second, on 10 gateways and 800 simulated workers that are slow, freeze, die and cheat. Its floor is 400, 505 and 545 ms.
These runs have `settle_s=0`. The several machines are virtual, and their network adds about 40 ms to the median.

| Where | Runs | Incomplete | p50, ms | p99 | p99.9 | Work | Pay | Gateway cores |
|---|---|---|---|---|---|---|---|---|
| Target | | 0 | 80 | 177 | 327 | 1.10 | 1.08 | 9.75 |
| One idle machine of 32 cores | 2 | 0 | 54; 54 | 163; 166 | 311; **355** | 1.07 | 1.06 | **10.2** |
| 46 machines | 1 | 0 | **97** | **315** | **628** | 1.07 | 1.06 | **12.6** |
| 41 machines, with 30 gateways and larger ledger hosts | 1, for 90 s | 0 | 77 | 167 | **386** | 1.07 | 1.06 | **16.3** |
| A slower machine of 32 cores | 3 | **23 to 27%** | **1,240 to 2,110** | **∞** | **∞** | **1.16 to 1.19** | **1.16 to 1.21** | **12.4 to 12.5** |

In the first row, a stalled worker once kept its jobs for **1.2 s** in each run, against a target of 300 ms. The nodes and the load take 23 cores there.

All audits were clean but the last row's. That machine is too small for the nodes and the load together, and each of its runs **broke [P8 and P10](../../../docs/reference/promises.md)**: up to 25 earned tickets were void, and up to 456 renditions were bought again.

### At real sizes

`kestrel-real-size`, with 1.5 MB in and 1.4 MB out for each segment, and one gateway on each machine. The machines' links carry 1.6 to 4.9 Gbit/s, and workers and viewers share them. Each row is one run.

| Channels | Machines with a gateway | Incomplete | p50, p99 and p99.9, ms | Audit |
|---|---|---|---|---|
| 1,200 | 41 | 0 | 105, 257, **1,150** | Clean |
| 800 | 27 | **0.4%** | 58, 638, **∞** | Clean |
| 2,000, which fills the slowest links | 41 | **3%** | 167, ∞, **∞** | **P8 twice, and P10 five times** |
| 1,000, losing a site for 20 s, and then power on three ledger nodes | 36 | **1.8%** | 69, ∞, **∞** | Clean |

A job at this size costs a gateway about 6 ms of CPU, against 1 ms at 8 KiB. 6,000 channels at real sizes, and `tenfold`, have not been run on this design.

## Other scenarios

Workers' encoding is simulated here. Every audit was clean.

| Scenario | Runs | Figures |
|---|---|---|
| `full-bitrate`: 200 channels of 6 Mbit/s | 1, with `settle_s=0` | p50 25 ms, p99.9 52 ms, none incomplete. Gateways use 1.04 times their floor of CPU, and carry 160 channels a core |
| `cheats`: 2,000 channels for 600 s, with no freezes or deaths | 1 | p50 34 ms, p99 81, p99.9 227, or 0.42 times the floor. None of 600,000 incomplete |
| `empty-pockets-small` | 1 | 93% of the deposits were issued before the first refusal, and work resumed 245 ms after a deposit |
| `three-sites` | 1, for 20 s | p50 103 ms and p99 132, which is 70 and 67 ms more than with no delay |
| `kestrel-failover` | 1, at 800 channels | p99.9 until listed 968 ms. None incomplete, and none of 660 players stalled. Another run, on a machine short of CPU, had **2,690 ms** and **545** stalled players |
| `kestrel-outages` | 1, at 800 channels | p99.9 until listed **2,180 ms**, set by the lost site. None incomplete; **124** of 660 players stalled. Another run, short of CPU, had **4** gaps |
| `kestrel-real-size` | 1, at 90 channels on 6 gateways | p50 25 ms, p99.9 394, none incomplete. Each byte of source crosses gateways' links 7.3 times, or 6.1 if the CDN [asks one gateway for each channel](../../../docs/tasks/deploy.md) |
| `kestrel-withhold` | 3, at 1,200 channels on 8 cores | p50 62 to 72 ms, p99.9 798 to 847, or 1.5 times the floor. None incomplete |
| `uneven-same-instant` | 6, the same | p50 703 to 893 ms. p99.9 was **2,600 to 2,850** in three, and the others had **73 to 433** incomplete. The machine was short of CPU at each instant |
| `uneven-far-workers` | 6, the same | p50 172 to 201 ms, p99.9 **1,980 to 2,170** |
| `uneven-slow-service` | 6, at 270 channels | p50 301 to 311 ms, p99.9 **2,230 to 3,460**. Two runs had **one** incomplete segment |

In `full-bitrate`, sources and viewers use plain HTTP, as behind a proxy, while the floor moves all of its bytes over TLS.

## Past capacity

The *knee* is the largest load that is listed whole. Each cell is the whole segments a second as a share of the knee's, from one run on two to six cores of a busy machine.
The targets are 90% at 1.2 times the knee, and 80% beyond. [Capacity](../../../docs/reference/capacity.md) explains the controller, and [the journal](../overload/admission.md#results) has the commands and earlier runs.

| Short of | Knee, channels | 1.2 × | 1.5 × | 2 × | 3 × | `pay_ratio` | Sends of a source |
|---|---|---|---|---|---|---|---|
| [Simulated workers](../../charts/admission-worker-cpu.svg), 96 cores | 189 | 95% | 93% | 98% | 99% | Up to 1.06 | Up to 1.26 |
| [ffmpeg workers](../../charts/admission-worker-ffmpeg.svg), 4 cores, 360p30 | 14 | 114% | 84% | 80% | **63%** | Up to 1.04 | Up to 1.34 |
| [Bandwidth](../../charts/admission-bandwidth.svg), two gateways of 500 Mbit/s | 32 | 113% | 122% | 121% | 117% | Up to 1.13 | Up to 1.34 |
| [Gateway CPU](../../charts/admission-gateway-cpu.svg), two gateways on one core | 1,000 | 102% | 107% | **74%** | **72%** | Up to 1.06 | Up to 1.22 |

- Every audit of these sweeps was clean, but for two fetches that timed out against P9, with gateway CPU at 1.5 times.
- The whole load arrives within seconds of a cold start, when capacity is not known yet. In the 14 s of an ffmpeg run, that is most of the loss.
- When the whole machine lacks CPU, the lab included, segments are lost and the audit finds cases against P8 and P10.
- The links carry about 45 channels. Past 32, some are refused for their first seconds, so that knee is low and the shares are high.

| Scenario | Figures |
|---|---|
| `overload`, at a quarter of its size | 91% of the fleet's capacity was listed, every channel that was on air before stayed whole, and waits were normal as soon as the excess left |
| `overload-burst` | Every channel that was on air before the burst stayed whole, and waits were normal as soon as it ended. The 3 s pause cost no rendition. 5 s after it the median wait was normal, and p99 was **1.07** times the floor |
| `operators-lost`, at 60% of its size | Top renditions were lost, and no whole segment. 5 s after the operators returned every segment was whole, and p99 was 0.39 times the floor |
| `uneven-burst`, at a quarter of its size | None incomplete. p99.9 was **0.84** times the floor |

## Sizing

For 6,000 channels at 6 Mbit/s with the default ladder, scaled from `full-bitrate` and `real-video`. This size has not been run at that bitrate.

| | Need | From |
|---|---|---|
| Gateway cores | 38, so about 75 with headroom | The figure above. Encoders that connect directly [add to it](../../../docs/tasks/broadcast.md). |
| Gateway memory | 480 GB | [80 MB a channel](../../../docs/reference/configuration.md) of `memory_mb` |
| In from broadcasters | 36 Gbit/s | |
| Out to workers | 47 Gbit/s | A source is sent up to 1.3 times. |
| In from workers | 36 Gbit/s | |
| Between gateways | 34 Gbit/s | The second copy. As much again, if the CDN asks gateways that hold neither. |
| Out to the CDN | 34 Gbit/s | Each rendition once. Playlists [cost little](../../../docs/tasks/watch.md). |
| Workers | 6,700 cores full, so about 10,000 with headroom | For 720p30 on ffmpeg 5.1. [The next table](#worker-cores) has the others. |
| Referees | About 1% of that | |
| Ledger nodes | 5 of 4 cores and 4 GB | [The ledger's own figures](../../../docs/internals/ledger.md) |

Give a gateway about twice the cores that it uses.

### Worker cores

For the default ladder, with its checks and the worker's own process. A worker offers nine tenths of its cores, so a *full* fleet is a ninth larger than what it uses.

| Source | ffmpeg | Cores that a channel uses | As one continuous ladder | Cores for 1,000 channels, full | With half as much again for peaks and failures |
|---|---|---|---|---|---|
| 720p30 at 4 Mbit/s | 5.1.9 | 1.00 | 0.82 | 1,110 | 1,700 |
| | 9.0.2 | 0.96 | 0.85 | 1,070 | 1,600 |
| 1080p60 at 8 Mbit/s | 5.1.9 | 1.78 | 1.45 | 1,980 | 3,000 |
| | 9.0.2 | 1.53 | 1.47 | 1,700 | 2,600 |

Each row is one run of `real-video-steady`, with two workers on six cores, and five channels of 720p30 or three of 1080p60. The second row had two of its 75 segments refused, and the others were whole.
Those loads leave no room: in most runs, other programs took part of the six cores, and some segments were incomplete.
