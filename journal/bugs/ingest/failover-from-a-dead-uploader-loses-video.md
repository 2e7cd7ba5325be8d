# A failover from a dead uploader loses video

**Found by** the simulation, and by failovers of real ffmpeg encoders. Those lost 9.5 to 11.8 s in 8 of 8 cases, where the manual said 6.

**One cause is fixed.** An uploader counts as dead after 12 s, and so did its channel count as off air. The standby then began with its newest segment alone. It now does that only after a minute.
`TestAStandbyGoesOnFromEverySenderThatFails` bounds the loss, which is now 5.4 to 7.7 s with real encoders. The oldest spare may have only a second left, and became a gap in 1 of 16 such failovers.

**The rest cannot be fixed.** An uploader has no connection, and says nothing between files. Take two whose last file of 2 s came at time 0. One is dead. The other's next keyframe is 10 s away, which is allowed, and is what x264 does by default.
No node can tell them apart before 10 s. The backup's segment that has the frame after time 0 is a gap by 8 s. So either a living uploader is replaced, or that segment is listed late, or the frame is lost.

| Tried in the simulation | Lost | What broke |
|---|---|---|
| As it was | 10.2 s | |
| **Every spare that can be listed** | 6.2 s | |
| A file may be only 2.25 s late | 0 | `TestNoStandbyFencesAnUploaderWhoseKeyframeIsLate` |
| Spares are kept for 18 s | 6.2 s | Nothing, but they are past their deadlines, and are not listed |

The third could be made less harmful by letting a replaced uploader return with its next file. That was not built. A file that crossed the takeover would still get 409, at which a careful uploader stops, and any gateway that stalled for 3 s would cause it.

A program that pushes segments and sends no reports is in the same position. It lost up to 2.6 s with an even backup, and 10.1 s with one whose bursts were 10 s apart. `tombola publish` reports, and loses none.

**Marked tests.** `TestAFailoverFromADeadUploaderLosesNoVideo` and `TestAFailoverFromASilentPushLosesNoVideo`.
