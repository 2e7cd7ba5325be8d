# A file was not kept, because another sender went on air after it had come

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), in about 1 seed of 2,000. A file from while another sender is on air is not kept. Three places asked who was on air when the file was judged, and not when it came.

| Where | Now |
|---|---|
| A file that was refused in an overload is judged 6 s later, when a newcomer may be on air | The other broadcast must have begun before the file came. For a stream, the playlist's unbroken length says so |
| A file that had waited out an outage lost its turn to a newcomer, and was taken for a rival's | It is kept if the playlist group has been silent since it came |
| A file was refused for a suspension, which was lifted a moment later. Its key then opened, so the refusal was put down to the auth webhook | The webhook's refusal is known by its error |

**Wrong guess.** I first marked each request that had itself met the silent group. One that queues for the channel's lock can wait 34 s and never meet it.

**Tests.** The stories "a refused uploader is followed on air by another" and "an uploader's successor is the first to be heard after an outage": 24 and 15 of 24 seeds failed before. The third has only the random seeds.
