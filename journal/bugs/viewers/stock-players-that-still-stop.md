# Stock players that still stop

**Found by** model-run tests of each player. None of these has a fix.

## video.js on a low-latency playlist

It begins at the hold-back, and looks only one part further back for a keyframe. Five parts in six have none.

A proxy added `EXT-X-START`, at the newest keyframe behind the hold-back. Six players of each kind joined 0.7 s apart, in one run on busy cores.

| | video.js players that played | hls.js behind the live edge |
|---|---|---|
| **As shipped** | 0 of 6 | 1.3 to 2.4 s |
| With the tag | 2 of 6 | 2.1 to 3.8 s |

So the tag mends a third of them, and costs other viewers a second.

Its error is "Unrecognized video codec profile": it builds its decoder's settings from the first part, which has no parameter sets. Its source also shows that it does not look back at all if the index has `EXT-X-INDEPENDENT-SEGMENTS`. So two more were tried, with twelve players each, on the ffmpeg engine.
Without that tag none played. If a request with no directive also got only the open segment's parts, five played. The others probably chose their start after the first reload, which must list the parts that hls.js is still fetching.
Parameter sets in each part would change signed bytes. A keyframe in each part would be a new recipe, with six times as many keyframes. `TestVideoJSPlaysPartsWithItsDefaultSettings` is marked.

## hls.js in a long outage of the ledger

A proxy gave seven players each another answer, for 130 s.

| The answer to a reload | hls.js gave up after |
|---|---|
| **As shipped: 503 if it blocks, and otherwise held** | 25 s |
| All are held | 31 s |
| 200 and the first line at once, and the rest held | 31 s |
| 503 after 9 s, with `Retry-After: 60` | 31 s |
| A redirect to itself every 5 s | 31 s |
| A playlist with no segments | 31 s |
| The last playlist that the gateway had | Never |

Only the last works, and it breaks P1 and P12: another gateway may have shown more, and the channel may have been deleted. `TestHLSJSOutlastsALongOutageOfTheLedger` is marked.

## ffmpeg, on sound that begins midway

It chooses its tracks at the start. It was given playlists on disk that began with 12 s of each kind, with sound in `CODECS`.

| The start has | It saved the later sound |
|---|---|
| **No track, as shipped** | No |
| A track that is declared and empty | No |
| One frame of silence, or 0.3 s | No |
| Silence throughout | Yes |

So every silent broadcast would need a whole track that was never sent. `TestFFmpegTakesSoundThatBeginsMidway` is marked.

## Faults that come only in some runs

[Their causes](../../decisions/viewers/stock-players.md) are in the playlists, so those are marked.

| Fault | The cure, and why it is not taken | Marked test |
|---|---|---|
| Chromium fails if a reload after a long stall brings over three segments | To keep some back would show less than another read has, against P1. Its request does not say what it has | `TestAReloadBringsChromiumAtMostThreeSegmentsAfterALongStall` |
| Behind a cache, Chromium can fail when it resumes | With no `s-maxage`, each such viewer would hold a request at a gateway all the time. [Going by `If-None-Match`](../../decisions/viewers/chromium-held-reload.patch) was built, and failed | `TestNoCacheAnswersChromiumsReloadWithThePlaylistThatItHas` |
| Shaka repeats the length of a reconnect at its next change of quality | Dates that ran on would be false by up to a minute, and `verify` would fail them | `TestDatesLetShakaPlaceARenditionAfterAReconnect` |
