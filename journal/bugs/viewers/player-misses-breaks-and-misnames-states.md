# Our player missed the edges of breaks, and misnamed what it showed

Outside tests in Chromium found these.

| It did | Cause | Now |
|---|---|---|
| Raised no `end` if the viewer paused or sought past it, the broadcast ended, or the next break began. Raised one with no start for a viewer who joined in the break, and one for another break's planned end | It told of each cue that the picture crossed | `AdBreaks` works out which break the picture is in, and tells the difference. Where segments were skipped, a break lasts as planned, or ends if it has no plan |
| Named the chosen rung in its menu, while another was on screen | The menu knew only the choice | It reads "720p (now 360p)" |
| Called a public channel private, on a site that is not allowed | Both refusals begin "not authorised" | It has its own state, `otherSite` |
| Played on in a frame whose site was removed | A browser checks `frame-ancestors` once, and the frame's requests come from the gateway's own origin | A frame asks for its page every 10 s, naming each site around it |
| Said "has ended" at a suspension, and replayed its buffer as verified | A suspended channel's playlist only ends. The recordings' route says why, and the gateway may learn that a moment later | It asks that route each second for 2.5 s, says neither until the first answer, and drops its video |
| Said nothing of a slate, and logged a CSP error for each track of metadata | hls.js gives a track a `data:` URL | It has a remark, and the policy allows those for media |

I first ended a break at any change of broadcast. An outside test showed that a switch to the backup is one too, so only a playlist's end does that now.

The frame's question first went to the playlist, which failed by reading: caches leave that query out. Reloading the frame when its header changes would have stopped every frame in an outage, when no site may frame.

It costs a framed viewer one page every 10 s, and every viewer up to three more requests at a broadcast's end.

Tests: `TestThePlayerEndsEachBreakThatItStarts`, and in a browser `TestPlayerPromisesNoBroadcastOfASuspendedChannel`, `TestOnlyAllowedSitesPlayOrFrameAChannel`, `TestPlayerStepsDownWhileItsRenditionIsLeftOut`, `TestPlayersShowTheSlateAndThenTheStreamer` and `TestPostsReachPlayersOnceThoughAGatewayDies`.
