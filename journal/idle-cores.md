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
