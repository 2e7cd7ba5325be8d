# A gateway held its own pause against its senders

**Found by** model-run tests that froze a gateway, and starved it of CPU.

**How it showed.** After a freeze of 100 s, ffmpeg's uploads became only gaps for minutes, and RTMP channels were `too-fast`. A starved gateway listed uploads 14 s after they came.

**Cause.** What had queued in the sockets looked like a sender that runs ahead of real time, so it was paced, and each file then aged out while it waited. And a request's arrival was guessed from when the process had last been seen running.

**Fix.** A sender may bring at once as much media as the gateway has slept. The 30 s that an upload may take run only while the gateway is awake. The time of a request's last byte comes from the kernel, by `TCP_INFO`. Under HTTP/2 that is only a lower bound on its age.

After the same freeze, video by `hls`, `stream_segment` and RTMP is back in 1 s. An SRT encoder hangs up by itself after 5 s of silence.

**Tests.** `TestAGatewaysOwnPauseDoesNotCountAgainstASendersSpeed` and `TestASenderIsSlowedAgainOnceItHasCaughtUpWithAPause`, in `internal/ingest`.
