# Real video in the lab

## The problem

The lab sent 8 KiB of filler to workers that slept. Its median wait was about 410 ms, and one real 720p30 channel waited over a
second. Real video takes another path: the gateway cuts and signs it, and ffmpeg's time depends on what else the cores do.

All figures here are single runs on a 32-core AMD EPYC with ffmpeg 5.1, while other work kept 10 to 50 threads busy on the same
cores. They show that the scenario works. They are not a baseline.

## The picture

No footage can be committed, so the lab draws its own. Camera footage had been measured at 2.0 to 3.1 CPU-s for the ladder of
one 720p30 segment, and at 1.16 s and 2.04 s for the top rendition of 720p30 and 1080p60. There was none at hand to compare with directly.

| Picture, 720p30 at 4 Mbit/s | Ladder, s | Top rendition, s | Top of 1080p60, s |
|---|---|---|---|
| A panning texture and a turning patch, with noise of 6 | 1.61 | 0.87 | 2.04 |
| Noise of 16 | 1.74 | 1.05 | |
| Noise of 12, at 6 Mbit/s | 1.70 | 0.93 | |
| Noise of 12, and the background sways too | 1.76 | 0.96 | 2.11 |
| **The same at low contrast** | 1.78 | 0.99 | 2.14 |

The guess was that more grain would set the cost. It hardly does: `veryfast` under a capped bitrate spends about the same on
anything that it cannot skip. The chosen picture is a tenth under the cheapest camera figure at 720p, and 5% over at 1080p.

One figure does not agree. A continuous 720p30 ladder of this picture takes 0.84 of a core, so 12 fit ten cores, where 16 of
the footage did. The same number of whole channels is thus a larger share of what fits. The cause is not known; `footage` takes a
file for whoever wants to find out.

## Sending

| Option | Why not, or why |
|---|---|
| A live x264 for each channel | Takes cores from the system under test. |
| `ffmpeg -re -c copy` for each channel | Does not say when it wrote a frame, and every loop would send the same bytes. |
| **Encode once, and write frames from Go** | 0.01 of a core for a 720p30 channel with its viewers. The last frame left 1.2 ms late at p99. |

Each segment gets its own timestamps and an SEI message that names it. Timestamps alone would not do: the engine puts frames on
an even clock, so ffmpeg would see the same input again.

A wait starts at the last frame's capture time, not at the write. They differ by `lab_late_ms`, and a gateway that blocks its
sender must not shorten the wait by doing so.

## Auditing what the lab did not cut

An RTMP encoder is told neither positions nor hashes.

- *Run the product's segmenter in the lab, and predict them.* A refusal makes the gateway use a position again, so the prediction
  drifts. And a fault in the segmenter would be on both sides of the comparison.
- *Take them from proofs.* That is the system's word, and covers only what was listed.
- **Keep what workers are sent, and join afterwards.** The first timestamp names the segment, and every frame is compared with what
  was sent. The join writes ordinary `Segment` events, so all existing rules and figures apply. The price is that a segment which
  reached no worker has no position, and counts as refused even if it was a gap.

Making every output again would cost more CPU than the load, so a sample is: 3%, and one in each group. The same engine makes
them, which cannot show a fault that all engines share. So plain ffmpeg also decodes them, and compares 64×36 thumbnails with
the source's. The worst picture of a 240p encode scored 43 dB, two neighbouring pictures of the source at most 29, and the limit is 32.

| Planted fault | Every hash and signature holds | Caught by |
|---|---|---|
| The gateway drops the audio before it signs | Yes | The frames that were sent, in 4 of 4 segments. This is a test. |
| The engine mirrors the picture, in workers, referee and audit alike | Yes | The thumbnails, at 16 dB, in 8 of 8 outputs. |

The time of ingest is also unknown. The first draft used the first task, which is always late enough, but then no work can ever
begin too late. It is now also at most 1 s after the last frame, unless something held the gateway up.

## ffmpeg alone

The reference has flags of its own and does not go through the engine. Otherwise a faster engine would move the floor that it is
judged by. Continuous ladders are measured with one on every core, since that is the state in which they would fit.

## What it showed

| | Median wait over RTMP | Floor | Ratio |
|---|---|---|---|
| 720p30 alone, on six cores | 1,170 ms | 1,013 | 1.15 |
| 720p30 beside 1080p60, on 16 | 1,200 | 1,013, from the run above | 1.18 |
| 1080p60 in that run | 2,590 | 2,104, from another | 1.23 |

- Six cores fit about 7 continuous 720p30 ladders. With almost no other work on those cores, 2 channels stayed whole, at a median of
  1,050 ms. With 3, 24 of 30 segments were incomplete and each source was sent 12 times. So the knee is near 30%. In two runs
  on a busier machine even 2 failed, so measure capacity only on cores that nothing else uses.
- One 720p30 channel took 1.7 cores of workers, twice a continuous ladder, before any hedge.
- One 1080p60 channel on eight cores that other work also used had 7 of 15 segments incomplete, with 2.65 runs for each job. Each hedge
  took CPU from the run that it was to rescue.
- SRT reaches a worker about 170 ms after the last frame, against 35 for RTMP, and the last segment of a broadcast 440 ms after.

## Mistakes

- The first scenarios had ten rounds of 1 s to a book, to settle sooner. A book then closes only 5 s before its draw, and a job can last 6.
  The audit found a cancelled task whose void came too late. The scenarios now have 30 rounds, like the others. The ledger accepts such rules all the same.
- The uploading encoder learned of a dead gateway one segment late and dropped that one too. The audit blamed the network for it, under P10.
