# An engine is a build

## The problem

A network used to pin one hash: what ffmpeg makes of one ordinary clip. Debian's ffmpeg 5.1.9 and conda-forge's 9.0.2 give the
same hash. With the previous release, a worker on 9.0.2 joined a `tombola dev` network on 5.1.9, and a full-range 720p stream
went on air. The worker was convicted 2.5 s after the encoder started, on the first segment, having done 3 jobs. It lost its bond of 400,000.

## What goes into the ID

| Option | Why not, or why |
|---|---|
| A wider self-test alone | No set of clips proves agreement. It would keep the fault, and make it rarer |
| The version string | Says nothing of x264, patches or the compiler |
| Every loaded library | Debian's ffmpeg loads over 200. An update of OpenSSL or X11 would take a fleet off the air |
| **The recipe, the executable, the libraries that touch the bytes, and a self-test** | Chosen |

The libraries are libavcodec, libavfilter, libavformat, libavutil, libswscale, libx264 and libm.

**libm was the hard case.** x264's rate control calls `pow`, `powf`, `exp2f` and `log2f`, and the scaler calls `pow` and `exp`, so it belongs.
But it comes with glibc, which is updated often and unattended. Between Debian's `libc6` 2.36-9+deb12u14 and u15, `libm.so.6` differs
in 57 bytes, all in the build ID and the link to its debugging symbols. So only the ELF sections that are loaded are hashed, less the notes.
That update now keeps the ID, and one that changes libm's code does not.

**One libm is not one result.** glibc picks its `pow` by the processor. Over 300,000 arguments, the results with and without FMA differed.
No output was seen to change by it, but a rare last bit is all that it takes. ffmpeg now runs with FMA masked in `GLIBC_TUNABLES`.
The old clip's hash is the same as before.

**A wrong guess: that one package is one set of files.** conda writes the install prefix into ffmpeg and into every libav library.
Hashing code alone would hide that, but would also hide a changed table. So the folder is part of the build, and the description names it.

## Finding the files

| Option | Sees |
|---|---|
| `LD_TRACE_LOADED_OBJECTS`, as before | glibc only. For a wrapper script it lists the shell's libraries |
| Reading ELF headers | Nothing behind a wrapper, and it must copy the loader's search rules |
| **`/proc/PID/exe` and `maps` of a real run** | Static builds, any C library, and wrappers that exec or wait. Chosen |

The process is looked at once it has read its first packet, because its libraries are loaded by then. Paths in `maps` are resolved,
so watching them misses a symbolic link that moves behind a wrapper. Every run is therefore looked at in the same way, and is killed if it
has loaded other files. macOS has no such list; there the program's Mach-O header names its libraries. That has not run on a Mac.

An `Engine` value is bound to one build for life, and a link to one `Engine`. The first design had one engine that tested itself again.
A task that had been accepted under the old ID could then have run on the new build.

## The self-test

Nine sources of six frames each, 38 KB in all, beside the old clip. ffmpeg 5.1.9 against 9.0.2:

| Differ | Agree |
|---|---|
| Full range, grey HEVC, HDR10 metadata, chroma sited top left | The old clip, 8-bit HEVC, grey H.264, 10-bit 4:2:2, RGB, interlaced |

Grey H.264 was expected to differ, and does not: the decoder gives it as 4:2:0. The files already tell these builds apart. The test
stays for what files cannot show, such as a processor on which a build goes wrong, and to prove that the build works at all.
Naming an engine takes 0.39 s with 5.1.9 and 0.28 s with 9.0.2 (`go test ./internal/worker/engine -run - -bench Identify`, on a shared 32-core AMD EPYC).

## The first engine

| Option | Why not, or why |
|---|---|
| The build of the machine that runs `network init` | It is often a laptop, and would now seldom be the servers' build |
| The first worker's | Workers are not trusted |
| A manual `engine approve` | A new step in every guide and script |
| **The first referee's, while the ledger has never had an engine** | Chosen. It is trusted, it must have the build anyway, and an upgraded network needs no step either |

## Retiring

The gateway alone decides, so a worker that ignores the ledger gains nothing. It stops giving jobs to the engine's links, and closes
each when the dispatcher holds no unanswered task for it. Closing at once would void work in hand, and a timer would have to guess.
A referee's link stays until its engine's workers have gone, since their last outputs may be disputed.

The first test of this failed, with the links dropped at once. The gateway was right: it had hedged the held jobs to the referee,
and the workers had acknowledged their cancels. The test now has no referee.

## On running processes

A `tombola dev` folder from the previous release was resumed, with the same full-range stream on air for 44 s. `worker join` on 9.0.2 was
refused, and named Debian's build. After approval it joined, and got no jobs while it was alone on its engine with no referee.
Then ffmpeg was replaced under all four workers and the referee at once, and the old engine was retired. A worker was serving again
0.5 s after the replacement. All 23 segments had four renditions, and nobody was convicted.

The end-to-end test moves the nodes one at a time with every job checked. `SECOND_FFMPEG` names a real second build for it. From 5.1.9 to 9.0.2,
all 8 segments were whole and no ticket of a listed output was void.

## A replaced referee made a gap

The test of a moving fleet once lost a segment as its referee was upgraded. The referee answered that its tasks had failed, and a gateway takes a referee's failure for the last word on a source.
A replaced build says nothing of the source, so its tasks are now declined, as for lack of room.
