# Two pictures of a segment got one decoding time

**Found by** `TestChunksAreNeverTakenBackWhateverTheStreamDoes`, which draws new streams in each run, and failed once. 3,000 more streams did not show it.

**How it showed.** Video of nothing but keyframes stepped back by 0.1 s, and went on with jitter in its display times. Two pictures of one source then had the same decoding time.

**Cause.** When a track first shows signs of B-frames, the keyframes in hand get a delay of one tick, unless the frame before is in the way. They were taken in order, so each was compared with a frame that had just been moved. But that frame had already left in a chunk, at its old time.
My first guess was that it had been dropped from the list.

**Fix.** They are taken from the last to the first.

**Cost.** A keyframe that is one tick after another keyframe gets no delay.

**Test.** `TestDecodingTimesRiseThoughFastVideoStepsBackAmongJitter`.
