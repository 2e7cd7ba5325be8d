# A failover from a dead uploader lost video

**Found by** the simulation, and by failovers of real ffmpeg encoders. Those lost 9.5 to 11.8 s in 8 of 8 cases, where the manual said 6.

**Cause.** An uploader has no connection, and its next keyframe may be 10 s away. One that was replaced could not return, so it counted as dead only after 12 s. The standby's copy of its next file was a gap by 8 s.
A program that pushes without reports lost up to 2.6 s, because the standby's whole segments ended too early to be listed.

| Tried in the simulation | Lost | What broke |
|---|---|---|
| As it was | 10.2 s | |
| Every spare that can be listed | 6.2 s | |
| A file may be only 2.25 s late | 0 | A living uploader was replaced for good |
| Spares are kept for 18 s | 6.2 s | Nothing, but they are past their deadlines, and are not listed |
| **A file may be 3 s late, the spares are cut anew, and the uploader returns** | 0 | |

After the first four, this entry said that no fix was possible. That holds only for files of over about 6 s.

**Fix, costs and limits.** See [where a standby begins](../../decisions/ingest/where-a-standby-begins.md).

**Tests.** `TestAFailoverFromADeadUploaderLosesNoVideo`, `TestAFailoverFromASilentPushLosesNoVideo`, `TestAnUploaderWhoseKeyframeIsLateLosesNoVideoAndReturns`.
