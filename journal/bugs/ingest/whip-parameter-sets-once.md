# A WHIP sender that gave its parameter sets once had no picture, or lost it for good

**Found by** an outside test, as two bugs. GStreamer, with its defaults, went on air with sound alone, and health named nothing. Another sender's picture never moved again after one loss.

**Cause.** The receiver knew a whole keyframe only by the sequence parameter set in front of it. GStreamer has its sets in the offer, which was not read. Frames were not counted as dropped until one had been shown.

**Fix.** A keyframe is whole if its first slice is there, and nothing is lost after that. A fragment whose start was lost is skipped, which the library does not do. Sets from the offer, and from frames that are left out, go with the next keyframe that lacks them. If a sender repeats its sets, a keyframe that lacks them just after a loss is still left out, since they may have changed.

Until the first keyframe, whole frames go to the segmenter. So it counts them, and refuses by name a stream with no sets or no keyframes, as by RTMP.

The same mistake kept out a stream whose keyframes are recovery points and not IDR pictures, as television's often are. Those now count.

**Cost.** None on a whole stream. After a loss, each frame that is left out is searched twice more for its units.

**Tests.** `TestParameterSetsNeedComeOnlyOnce`, `TestKeyframesWithoutParameterSetsArePassedOnAndAskedForAgain`, `TestAKeyframeThatLacksAnyPacketIsNotShown` and `TestVideoResumesAtARecoveryPoint`.
