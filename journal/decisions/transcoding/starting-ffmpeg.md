# Starting and ending ffmpeg

## The problem

Each segment has fresh processes, so that anyone can replay it. `ffmpeg -version` alone took 64 to 125 ms of CPU: Debian's 5.1 loads 215 libraries and conda's 9.0 loads 105,
for codecs, devices and protocols that no job may use. That was 5% of a fleet's CPU on 9.0, by `perf` on a running network, and 14% of a 1080p60 ladder on 5.1, which has three processes.
A check pays it again for one rendition, and a rerun waits for it.

At the other end, ffmpeg took 20 ms of CPU after its last byte to free its memory, and 50 ms of waiting on a busy machine. On 5.1 the encoders saw the end of their input only at the decoder's exit, so that was paid twice.

## The start

| Option | Why not, or why |
|---|---|
| Start processes ahead of time | It saves no CPU, and the flags depend on the header |
| A process that lasts | ffmpeg cannot begin an encoder afresh, and a replay rests on that |
| Fork a process that has loaded, through `ptrace` | Many services may not trace |
| A static build of our own | Nobody could install it from a public registry, and it does nothing for Debian's |
| Lazy binding | The libraries are linked to bind at once |
| **Give the loader empty libraries of the same names first** | Chosen |

The worker reads which libraries ffmpeg's own ones name, and writes an ELF file of a few hundred bytes for each, in memory. One more defines the 800 to 1,200 symbols, as a function that returns 0.
They go in `LD_PRELOAD`, since conda's run path comes before `LD_LIBRARY_PATH`. A loader that has an object of a name opens no other.

It rests on what an engine's ID already assumes: only ffmpeg's own libraries, x264 and libm can touch the bytes. The self-test makes one source both ways, and gives up the stubs if it differs or anything fails.

| `ffmpeg -version`, on a busy machine | CPU, ms | Page faults | A ladder's memory, MB |
|---|---|---|---|
| 5.1.9 | 125 → 10 | 3,530 → 1,025 | 118 → 83 |
| 9.0.2 | 115 → 9 | 4,023 → 752 | 120 → 89 |

The bytes were the same on both. By itself it takes 2 to 4% off a ladder on 9.0. On 5.1, with segments sent in real time and the two ways mixed on the same cores, 720p30 went from 2,480 ± 39 to 2,241 ± 42 ms, and 1080p60 from 4,809 ± 118 to 4,363 ± 102.

In the same trial, socket buffers of 0.4 or 4 MB between the processes of 5.1 gained nothing. On 9.0, neither did huge pages, `SCHED_BATCH` or three cores for each job. Sending each frame as a chunk of its own cost 8% more CPU, since each burst begins with cold caches.

## The end

An earlier note had ruled this out, since a complaint can follow a capped rendition's last frame, and changes its bytes. But ffmpeg has a word for the end: `-progress` writes `progress=end` after every decoder is flushed and every trailer written.

| Option | Why not, or why |
|---|---|
| The last frame | A complaint can follow |
| FLV's end of sequence | Outputs are read on a tick |
| The report on a pipe of its own | It could overtake a complaint in the log |
| **The report in the log** | It is in order with the complaints. It can fall inside another thread's line, but is written at once, so cutting it out mends the line |

An interrupted ffmpeg says the same, with too few frames and the status 255. So the word counts only with no complaint and exactly the frames that are due. Every other run waits for the exit, as before.
