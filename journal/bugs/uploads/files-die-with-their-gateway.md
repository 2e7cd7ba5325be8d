# In an outage, uploads die with their gateway

**Open.** A gateway holds each file in memory while it waits for the playlist group, and only then hands it to the recorders. An uploader such as ffmpeg does not send it again. An outside check lost 11 files so.

[The simulation](../../decisions/recording/simulating-lost-video.md) kills a gateway 40 s into an outage. These are files of 2 s, lost in the mean of 20 seeds.

| The gateway | Today | If a file that is not yet cut is kept once its 6 s are over ([the patch](keeping-early.patch)) |
|---|---|---|
| Was cutting the broadcast | 6.6 | 6.6 |
| Was waiting to be its owner | 11.6 | 4.6 |

1,000 random seeds showed no harm from the patch. It was not kept, for two reasons.

- Each file is then kept twice. A channel's sources are taken at 1.1 times real time, after five minutes' worth, so a long outage would begin to lose them.
- To keep each only once loses what the second time adds. By then the group may have answered, with the file's position, and with whether an auth webhook had approved its sender.

A file that is cut cannot be kept early without a position, since it may have been listed. With one it can, and a recorder would drop it if it was. That was not built: every recorded channel would send its sources in vain at each hiccup of the ledger, which is when links and cores are shortest.

No rule loses nothing, but to copy each file to a recorder as it comes, for twice the traffic at all times.

**Test.** `TestNoUploadIsLostWithAGatewayThatDiesInAnOutage`, marked as failing.
