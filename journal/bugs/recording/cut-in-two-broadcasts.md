# A file that was cut in two broadcasts was stored twice

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), in 2 of 2,000 seeds. After an outage, one gateway cut a waiting file, lost the channel, and another cut it again in a new broadcast.

**Cause.** Two cuts of one file in two broadcasts were taken for two showings of a film.

**Fix.** Two showings cannot overlap in time, so cuts that do are one. I first allowed two minutes, for retries, which would have dropped a film's second showing.

**Test.** `TestAnUploadThatWasCutInTwoBroadcastsAtOnceIsStoredOnce`.

**Left.** A paused gateway cannot date its files, so two cuts can be 20 s apart. That took a second uploader with the same names, in 1 of about 12,000 seeds.
I tried giving the first cut the position that the playlist group has for the second. It mended 2 files of 6, because one gap report stands for all the files before it, and the group has no record of those. It was not kept.
