# A file that was cut in two broadcasts was stored twice

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), in 2 of 2,000 seeds. After an outage, a pause or a short suspension, a gateway cut a waiting file and lost the channel. The file was then cut again in a new broadcast.

**Cause.** Two cuts of one file in two broadcasts were taken for two showings of a film.

| Try | Result |
|---|---|
| Cuts whose signed times are within two minutes are one | It would drop a film's second showing |
| Within the segment's own length | It passed 5,000 seeds, and failed on fresh ones. A new broadcast's times do not follow its files' arrivals. The story below failed in 33 of 150 seeds |
| The first cut takes the position that the playlist group has for the second ([the patch](taking-the-later-position.patch)) | 15 of 150. One gap report stands for all the files before it, and the group has no record of those |
| **Cuts that may have come at the same time, by the ledger's dates, are one** | 0 of 150 |

The store's claim of an upload now has those dates.

**Tests.** `TestAnUploadThatWasCutInTwoBroadcastsAtOnceIsStoredOnce`, and the story "a channel is suspended for a moment as an outage ends". The older test of two showings gave both one date of arrival, and now gives each its own.
