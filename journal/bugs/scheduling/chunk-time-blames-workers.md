# A sender's word on its chunks could have workers blamed

**Found by** a model-run test of the core, of which only the finding's name was kept. This is what reading the code for that name gave, and it was shown in the scheduler's simulation only.

**How it showed.** A segment's first chunk said that it covered nearly all of the 2 s, and had two frames. The rest came in a chunk that covered 5 ms. Its worker was hedged and was given a failure, though it delivered first. Three of those eject it for every channel.

**Cause.** A chunk's allowed time followed only from the milliseconds that its sender stated. And a worker that had ever lagged was blamed if any other copy had not. A hedge gets all that has come as one chunk, with all of its time, so it never lagged.

**Fix.** A chunk's time also follows from its frames, which the gateway has counted. Frames can still differ in cost, so blame no longer rests on that estimate alone: a worker is blamed only if it was lagging when another delivered the same job.

**Test.** `TestChunksThatMisstateTheirWorkAreNoFailureOfTheirWorker`, in the scheduler.

**Cost.** A worker that falls behind, is hedged, and still delivers first is no longer scored for it. The budget for hedges bounds what it wastes.
