# `PART-TARGET` changed on air, and parts were too short for it

**Found by** three testers, each reading playlists against RFC 8216bis.

**How it showed.** Two dropped frames took the target from 0.334 to 0.4 and back, and the hold-back with it. With the audio rendition it was 0.4 throughout, and 44 of 48 video parts were under 85% of that. Apple's player is reported to stop at either, and was not run.

**Cause.** Each playlist worked the target out anew, from the longest recent part of any rendition.

**Cure.** From 24 frames a second the target is 0.36 s, and parts are sealed with durations that fit it. From 5 a second they are fitted to their own rate's. [The options](../../decisions/viewers/part-target.md).

**Tests.** `TestThePartTargetHoldsAndPartsFitItThoughFramesAreDropped` drops a quarter of the frames at nine rates, and failed at all nine. `TestThePartTargetHoldsWhicheverFrameIsDropped` covers the low rates. `TestASteadyStreamsPartsHaveTheirTrueDurations` guards what Shaka needs.

**Cost.** At 30 frames a second the hold-back is 1.08 s, where it was 1.002. Where frames are dropped at a part's end, the next part's declared start is not its true one, so Shaka Player may skip to the next keyframe.
