# ffmpeg ran unconfined beside a key, with only a warning

**Seen.** In a reading of the code. On a kernel with no Landlock, a referee logged a warning, and then decoded strangers' video beside a key that can convict anyone. Workers, recorders' thumbnails and `conviction replay` did the same.

**Cause.** The sandbox was best effort, so that old kernels would go on working.

**Fix.** A worker or referee refuses to start, `conviction replay` refuses to run, and a recorder makes no thumbnails. The first two can be told to take the risk. `tombola dev` does so by itself where there is no sandbox, as on macOS, since it decodes only its user's own video.
A kernel before 6.7 still leaves ffmpeg TCP. It cannot read a key there, so that is allowed.

**Test.** `TestNoWorkerOrRefereeRunsFFmpegUnconfinedUnlessItIsToldTo`, which hides Landlock from its own thread.

**Cost.** Operators with no Landlock must set `worker.unconfined` when they upgrade.
