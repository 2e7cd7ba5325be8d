# Where a full fleet's idle cores go

## The problem

`real-video-capacity` offers 1.5 times what plain ffmpeg fits on 7 cores, to workers of 3 and 4. The released build kept 0.43 of plain's channels whole, with its workers busy on about 6 cores.
So the cores were not idle. They made segments for channels that then lost a rendition, and so did not count.

## The account

From the gateways' own readings in those runs, on machines where a 720p30 ladder takes about a core.

| Loss | Size | Done |
|---|---|---|
| A channel held credit for its last segment and its next at once | The wait over 2 s: 5 to 25% | An attempt with its whole source and under 0.5 s left holds none |
| A worker's remainder, less than a ladder | Up to a third of a 3-core worker | Workers take turns at being overbooked by up to a quarter, while the fleet as a whole is not |
| Each worker's tenth | 10% | Kept. The worker's own process takes about 4% that the meter does not see, and checks may use half of the tenth |
| The fleet's remainder, less than a channel | Up to 2 of 7 cores, when the next channel is 1080p60 | Nothing can use it. It is why runs give 0.8 or 1.1, and little between |
| A frozen gateway's attempts | All of its credit, for 3.6 s | A link that is silent for 0.5 s holds none |
| Established channels trimmed for a wait of 150 ms | Most of the channels that were not whole | See below |

No slack is kept for a failure. When a worker is lost, ladders are trimmed.

## What the readings showed

I expected the first two to be enough. With them, two runs kept 0.18 and 0.34, against 0.20 and 0.55 without, and later ones anything from 0.16 to 0.92.

In a fleet of six ladders, one gateway's credit dips by a whole ladder whenever the other starts a segment. Admission read a peak, and let in a 1080p60 channel at the cost of a typical one, which is half.
The wait then fell on the other gateway, which had no newcomer to send away, and trimmed its oldest channels in turn.

| Draft | ffmpeg 5.1 | ffmpeg 9.0 |
|---|---|---|
| Trim no established channel while their ladders fit the credit's recent peak; admit on its trough; send a newcomer away once its true cost does not fit | 0.34, and later 0.79, 0.82, 0.82, 0.83, 0.39 | 1.07, 0.72, 1.18, 0.79 |
| Without those, beside the later runs | 0.16, 0.67 | 0.59, 0.29 |
| **The first draft as it was kept, with costs refitted** | 0.75, 0.82, 0.87 | 0.70, 0.78, 0.74 |
| That, and established channels may use each worker's tenth | 0.65 | 1.12, with a median wait of 1.9 s at 1080p60. Dropped |

Three more runs on 9.0 gave 0, 0.40 and 0.89, while [long pauses](urgent-first.md) had workers ejected.

As kept, the channels that are admitted nearly always stay whole, but the targets of 0.9 and 1.1 are missed. On 9.0 every 720p30 channel was carried, the workers were busy on only 4.0 to 4.8 cores, and both 1080p60 channels were refused.
One would have fitted, narrowly. Admission takes the credit's trough and then 5% more for checks, which counts them twice.

Each figure is one run, on machines whose speed moved by a quarter during it. A channel is a sixth of this fleet, so the runs say little about a large one.

## With the slack in one place

The worker's tenth and admission's allowance both kept room for checks. Now a worker offers 95% of its cores, and admission keeps the rest of what is needed. [A faster start](../transcoding/starting-ffmpeg.md) and admission's own changes came in the same runs, so they do not show each one's part.

| Of a fleet's cores | Share | For |
|---|---|---|
| Kept by the workers | 5% | Their own process, which takes 2 to 4% |
| Kept by admission | 2% | Reruns |
| Kept by admission | 8% | Checks. They are 6% of the jobs, but each decodes again, so they take 9 to 13% as much as the ladders |
| Left for ladders | 85% | |
| Of that, less than the next channel | 0 to 2 cores | Nothing can use it |

A ladder's ffmpeg takes about 1/1.55 of plain's CPU on 9.0, so a large fleet can reach about 1.3. On 7 cores the remainder takes up to a quarter of that.

`real-video-capacity`, with a window of 30 s. Each cell has the figure, and then the cores that were busy.

| | ffmpeg 5.1 | ffmpeg 9.0 |
|---|---|---|
| 95% offered | 1.01, 5.6; 0.38, 5.7 | 1.12, 6.2; 1.08, 5.8; 0.67, 6.9 |
| And [two changes that were taken back](urgent-first.md): weights by work, and a second decoding thread on 5.1 | 1.25, 6.0; 0.88, 5.8; 0.52, 6.8 | 1.04, 5.5; 1.04, 5.6; 0.92, 6.8 |
| That, and the last channel that fits stays on trial | | 1.19, 6.4; 0.90, 6.4; 0.81, 5.9 |
| That, and no hedge for lag in a busy fleet. Not kept: 4 to 8% of jobs were still cancelled | | 1.11, 5.7; 1.10, 5.6; 0.83, 6.5 |
| **As kept**: 95% offered, and the last channel on trial | 1.13; 1.09, 6.1; 0.89 | 1.08, 6.4; 0.80, 6.4; 0.35, 6.5 |

The runs with 6.8 or 6.9 cores busy let in one channel too many, and then up to three lost renditions. The likely cause is that a segment takes more CPU on a full machine than the meter had seen until then, or that the host slowed. The referee, which shares a worker's cores, is not metered either.
In the run with 0.38, a 1080p60 channel was let in, whose decoding process probably could not keep up on one thread. In both runs with 1.04, the next channel was a 1080p60 that did not fit.

So the cores are no longer idle, and a good run reaches the target, but the figure is not steady. It hangs on one 1080p60 channel, which takes two thirds of the smaller worker and waits 0.4 to 1.7 s at the median.

On 20 cores with ffmpeg 9.0, offered 1.5 times, three runs gave 1.20, 1.12 and 0.66, with 19.5, 19.0 and 19.8 cores busy. That is fuller than the table above plans, and in the last run six of fifteen 720p30 channels were not whole, and no 1080p60.
The loss is now a fleet that is too full. A few percent more slack in admission is the next thing to try.

| Not built | Why |
|---|---|
| Lowering the capacity by what other programs use | On a crowded machine a new worker would offer nothing, and never be measured |
| Discounting what is measured on a half-empty worker | A fleet would understate its room just when part of it is lost |
| One coin for a segment's whole ladder, so that checks share a decode | It would save 3 to 7% of the CPU, but a cheat would publish four times as many wrong outputs before it was caught |
