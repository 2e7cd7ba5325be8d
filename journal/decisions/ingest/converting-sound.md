# Sound that is not AAC is converted once, where the encoder is held

**The problem.** Opus, MP3 and AC-3 were refused. Every browser sends Opus, so [WHIP](whip.md) could not work without this, and broadcast encoders often send MP2 or AC-3.

## Where

A first experiment compared two places, on 20 s of music, speech and a tone.

| | One lasting ffmpeg at ingest | A fresh one for each segment, at workers |
|---|---|---|
| Share of a core | 2.3% to 5.7% | 5% to 11% |
| Error at a segment's boundary, dB from the signal: music; tone | −17; −55 | −1; 0, which are clicks. With 260 ms of overlap, −16; −33 |
| The same bytes on every CPU | Not needed | Three different hashes under five CPU masks |

Workers would need overlapping sources and a process without SIMD, and gateways could no longer compare sound byte for byte. So it is converted before signing, and nothing after the segmenter knows. An upload has no lasting process, and is still refused.

## Timestamps

ffmpeg's own timestamps are not used. It is given an unbroken timeline, in a minimal Matroska that takes all four codecs, and each frame of AAC gets the sender's timestamp of its first sample. Jumps, wraps and drift so reach the segmenter as they would in the sender's own AAC, and its repairs apply unchanged.

Bare frames on a pipe would have been simpler. But a decoder gives nothing for a frame that it refuses, and all sound after that would be early for good. With timestamps, `aresample` fills the hole. In seven encodings, beeps came within 3 ms of where ffmpeg hears them in the original, with ffmpeg 5.1 and 9.0.

## Cost and delay

Pink noise in stereo, with ffmpeg 9.0.2, on a machine with a load of about 45 on 32 cores. The delay runs from a frame's last sample until the segmenter has it. Each figure is one run of 20 s.

| Sound gathered for each write | Opus | MP3 | AC-3 in 5.1 |
|---|---|---|---|
| 40 ms: share of a core; median; p99 | 3.3%; 82 ms; 101 | 2.7%; 96; 121 | 2.6%; 97; 119 |
| **25 ms** | 3.0%; 82; 101 | 3.6%; 83; 96 | 3.3%; 86; 97 |

Opus comes in packets of 20 ms, so its two rows are the same setting, and show the noise. ffmpeg 5.1 took a sixth less CPU. In the first experiment the default coder took 5.7%, so the fast one is used, at 160 kbit/s in place of 128. Nobody has compared them by ear.

The delay is hidden: a segment ends with its last picture, as long as its sound is within 200 ms.

## No goroutine feeds the segmenter

A broadcast has one feeding goroutine, and its timers rely on that. So converted frames wait in a queue until the next frame of input comes, which is a good part of the delay above. When the process is half a second behind, the input waits for it. Without that, a file on a pipe would have its video run seconds ahead, and the segmenter would fill in silence.

A process that is silent for 1.5 s of such a wait is killed. The video loses nothing, but is that late once.

## What it does not do

- Surround Opus and E-AC-3 are still refused, and AC-3 is mixed down to stereo.
- A change of sample rate or channels on air lost a quarter of a second of sound or more, [until that was mended](../../bugs/ingest/sound-falls-silent-at-a-new-layout.md).
