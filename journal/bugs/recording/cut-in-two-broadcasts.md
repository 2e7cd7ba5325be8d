# A file that was cut in two broadcasts was stored twice

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), in 2 of 2,000 seeds. After an outage, one gateway cut a waiting file, lost the channel, and another cut it again in a new broadcast.

**Cause.** Two cuts of one file in two broadcasts were taken for two showings of a film.

**Fix.** Two showings cannot overlap in time, so cuts that do are one. I first allowed two minutes, for retries, which would have dropped a film's second showing.

**Test.** `TestAnUploadThatWasCutInTwoBroadcastsAtOnceIsStoredOnce`.
