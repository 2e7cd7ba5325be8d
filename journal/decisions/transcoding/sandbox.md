# A sandbox for ffmpeg

**Problem.** A referee decodes customers' video as the user that owns its key. One flaw in a decoder would let a broadcaster forge verdicts. Workers have the same exposure, with their bonds.
The cure must need no privilege, and must not slow the start of a process, which every segment pays for.

**Decision.** Landlock, through `go-landlock`. The ruleset is made once, when the engine is opened. It allows the files that a traced ffmpeg has mapped, and the system's folders of programs, for wrapper scripts.
The thread that starts a process enters it first, and the process inherits it. That thread was already locked for the child's life, and now ends with it.

| Considered | Why not |
|---|---|
| Start `tombola` again, to confine itself and run ffmpeg | Not built: a second program start for each process |
| User namespaces, or bubblewrap | The shipped units and most containers forbid them |
| A second user | It needs privilege |
| A seccomp list of forbidden calls as well | The library's filter lets calls of another architecture through to its default action. A list of allowed calls would have to suit every build, and Go's own thread |

| Median until ffmpeg has loaded, three runs of 200 pairs | Plain | Sandbox |
|---|---|---|
| Debian's 5.1 | 20.1, 19.5, 19.8 ms | 19.9, 19.5, 19.8 ms |
| conda-forge's 9 | 10.0, 10.1, 10.1 ms | 10.1, 10.0, 10.2 ms |

`BenchmarkStart` gives these. Its first form ran one kind after the other, and a busy machine showed a false loss of 5 ms.
Both builds have the engine ids that `0855db6f` gives them. An id includes the self-test's bytes, and that test now runs in the sandbox.

## What was not obvious

- **The starting thread is in the sandbox too,** and Landlock lets a process trace another in its own domain. ffmpeg could have read the key from memory through that thread. So the node makes itself not dumpable. That does not stop root.
- **The stubs for unused libraries** were named by the parent's `/proc/PID/fd`, which Landlock hides. They are now inherited descriptors, and sealed, or one ffmpeg could plant code in the next.
- **An upgrade behind a wrapper** brings files that the ruleset does not know, and the process dies before anybody can inspect it. An exit with 126 or 127 now counts as a replaced build, which opens the engine again.

A kernel without Landlock gets a warning, and no sandbox. To refuse would stop workers that run today. Before Linux 6.7 the network stays open, and UDP does for longer.
