# How ffmpeg is run

Replaced in part by [streaming-engine](streaming-engine.md) and [concealment](../checks/concealment.md).

Outputs are compared by hash, and a wrong one costs a bond. So the engine must give the same bytes
everywhere, and the structural check must never refuse an honest output. Figures are from ffmpeg 5.1.9 on a
32-core AMD EPYC that other builds were using (load about 10).

[The streaming engine](streaming-engine.md) has since replaced the even clock, the single process and the rate control.

## Who writes the container

Considered: let ffmpeg read the source and write the rendition, with `-copyts` and `-c:a copy`. The check
would then have to predict how ffmpeg regroups audio and treats timestamps that wrap or repeat, for every
version. This was not built.

Chosen: ffmpeg gets the video alone, retimed to an even clock by display order. The worker puts back the true
timestamps and the source's audio, and drops the message in which x264 names its build. The check can then demand
exact timestamps and identical audio, and an audio-only source starts no process. The price is that rate
control takes the frames as evenly spaced.

## One process or four

Two seconds of 720p30 at 6 Mbit/s into the default ladder; `BenchmarkLadder`, three runs of five.

| | CPU, s | Wall, s |
|---|---|---|
| One process, four outputs | 1.04, 1.05, 1.30 | 1.04, 1.05, 1.30 |
| Four processes at once | 2.14, 1.90, 1.88 | 0.78, 0.65, 0.71 |

One process saves 45% of the CPU, by starting and decoding once. But ffmpeg 5.1 encodes its outputs in turn on
one core, so the segment takes half as long again, and the small renditions come as late as the largest. The bytes are
the same, so the worker runs whatever it is assigned together, and the gateway chooses.

## Telling a damaged source

First try: `-err_detect explode -xerror`. It refused a sound source. An H.264 stream that is entered at an open
group of pictures releases references that the decoder never had, which `explode` makes fatal. `TestOpenGroups`
found it. Now ffmpeg runs with `-xerror` alone, and any other error in its log fails the run, as does a wrong count of frames.

The cost is that one damaged frame makes a gap of its whole segment. Publishing the concealed picture would
be kinder to viewers, but a referee may not convict on such a source, so nothing could vouch for the output. [Concealment](../checks/concealment.md) has since replaced this.

## Which bytes are right

A hash in the program would tie every network to one distribution's x264, and `tombola dev` would fail on
the others. So a network recorded its own hash when it was created, until [engines became builds](engine-builds.md). The builtin engine's cost is in the network file
for a like reason: were it each worker's setting it could not change the bytes, and the work could be skipped.

## Cost on the hot path

One core; `BenchmarkFillerAndScan` and `BenchmarkBuiltinJob`.

| | 8 KiB | 1.5 MB |
|---|---|---|
| Scan | 0.74 µs | 51 µs |
| Make filler | 2.1 µs | 309 µs |
| A builtin job at cost 0: read the source, make 480p, check it | 4.2 µs | |

## Fuzzing

`FuzzScan` (1.1 million runs), `FuzzPicture` (2.2 million), `FuzzCheck` (1.5 million) and the work link's
`FuzzMessages` (1.7 million) found nothing. With `-fuzzminimizetime 3s`, `FuzzCheck` spent most of its time minimising and
made 110,000 runs in 90 s; use `1x`.
