# Stock players that still stop

**Found by** model-run tests of each player. None of these has a fix.

## video.js on a low-latency playlist

It begins at the hold-back, and looks only one part further back for a keyframe. Five parts in six have none.

A proxy added `EXT-X-START`, at the newest keyframe behind the hold-back. Six players of each kind joined 0.7 s apart, in one run on busy cores.

| | video.js players that played | hls.js behind the live edge |
|---|---|---|
| **As shipped** | 0 of 6 | 1.3 to 2.4 s |
| With the tag | 2 of 6 | 2.1 to 3.8 s |

So the tag mends a third of them, and costs other viewers a second. A keyframe in each part would be a new recipe, with six times as many keyframes. `TestVideoJSPlaysPartsWithItsDefaultSettings` is marked.

## The others

Nothing was built for these.

| Fault | Why a gateway cannot mend it | Marked test |
|---|---|---|
| hls.js gives up in a long outage of the ledger | It allows a few tries, whether they are held or refused. An old playlist could show less than another gateway has shown | `TestHLSJSOutlastsALongOutageOfTheLedger` |
| Chromium fails if the encoder drops while it starts | Its one reload must list a new segment, and there is none. To hold that for the encoder's minute would outlast caches' timeouts | `TestChromiumOutlastsAnEncoderThatDropsAsItStarts` |
| ffmpeg misses sound that begins midway | It chooses its tracks at the start. Every silent broadcast would need a track that was never sent | `TestFFmpegTakesSoundThatBeginsMidway` |

[Three more](../../decisions/viewers/stock-players.md) came only in some runs, and have no test: Chromium after a long stall or a resume behind a cache, and Shaka's repeat of 4 s.
