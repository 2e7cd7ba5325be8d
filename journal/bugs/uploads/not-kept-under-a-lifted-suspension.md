# Uploads were not kept at a gateway that had missed a `resume`

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md). The money group went out just as a suspension was lifted. Gateways rightly answered 503, but kept none of the files.

**Cause.** "I cannot tell whether it is still suspended" was the same answer as "I cannot tell whether this key is good".

**Fix.** `Authorize` names the channel when the key is good, and the file is kept. A recorder knows the suspension's dates.

**Test.** The story "the money group goes out as a suspension is lifted" (12 of 12 seeds failed before). The simulation models the one line in the gateway's pipeline, which has no test of its own.
