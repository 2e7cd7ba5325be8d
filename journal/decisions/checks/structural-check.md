# What the structural check leaves to a worker

## The problem

Most outputs are not run twice, so whatever the structural check does not fix, a worker can choose. It compared audio by length,
timestamps and CRC-32C. Four chosen bytes give any data any CRC, and a test that blanked all the audio passed.

Eleven more forgeries were then tried, and all passed: audio cut at other bytes, with another decoding time, under another stream id, or
placed after all the video; a second program map; another PID; packets before the tables; another PCR; a discontinuity flag; video marked
as scrambled; and two stamps. `Scan` skips what it does not need, which is right for a source and wrong for an output.

## Options

For 40 KB of audio, which is 2 s at 160 kbit/s, on one core of a shared AMD EPYC:

| Comparison | µs |
|---|---|
| CRC-32C | 1.6 |
| SHA-256 | 22 |
| BLAKE3 | 7.6 |
| The bytes themselves | 0.7 |

The source is in memory wherever an output is checked, so a hash buys nothing. For the container, a rule for each forgery would leave the
ones that nobody thought of. But every engine writes through `mpegts.Write`, so only one container is right. `mpegts.Match` runs the writer
a packet at a time, and compares everything but the video's payload. It does not write the whole segment again, which would copy the video twice.

`BenchmarkCheck`, on a rendition of 780 KB, went from 26 to 45 µs. `BenchmarkBuiltinJob`, at 8 KiB, went from 3.2 to 3.9 µs.

## What is left

The video frames, with their parameter sets and keyframe flags, and the 32 bytes of a stamp, which players skip. Only a second run checks those.
The writer's layout is now a rule of the network: a gateway refuses the outputs of a worker that lays packets out differently.

The other short sums in the tree guard against damaged disks and tables, or spread load. None is trusted against a forger.
