# One loop fetches the player's video

## The problem

The player could hang for good. A model-run test let segments fail for 3 to 5 s, played for 10 s, and then dropped the network for 8 s. In 4 of 18 tries the page never asked for another segment.
It also stood for 11 s behind gaps after an outage of the ledger, and a drop of 7 s cost a paused viewer their place.

hls.js did the fetching, with its own retries, penalties and idea of the live edge. Around it had grown three pollers, a watchdog, and a restart of the whole session with playlists cut to fit. Each took over at a named error of hls.js.
So recovery depended on which of them was awake, and some orders of failures left none. Eleven entries under `bugs/viewers` had each added a case.

## Options

| Option | For | Against |
|---|---|---|
| A supervisor that restarts hls.js whenever the picture stands still | Small | A restart empties the browser's buffer, which is the paused viewer's bug. Gaps and missing renditions keep their cases |
| A loader that never fails, under hls.js's own logic | Keeps its choice of quality | A segment that has gone must fail, and hls.js still has to join playlists that do not overlap |
| Our own use of Media Source Extensions | Full control | hls.js does not export its converter from MPEG-TS, and it also decodes the captions |
| **Our own loop fetches. hls.js is shown a playlist of what is in memory** | Nothing that happens on the network reaches hls.js | We choose the quality and the speed ourselves, in about 140 lines |

Only the last was built. The first three were ruled out by reading.

## The design

`feed.js` has one loop. A step reads the playlist, decides the next position from it, fetches that and verifies it. A step that fails changes nothing, and is made again after 0.1 to 1 s. No step depends on how the last one failed.
`buffer.js` lists the verified segments to hls.js with no holes: where positions were skipped it writes a discontinuity. So a gap takes no time, and a viewer who is behind keeps all that they have.
`player.js` reads the video element ten times a second, and not its events. The old player's belief about a pause could drift from the truth; this one has none to keep.
Nothing outside `main.js` and `page/` touches the page.

## What it gives

`TestPlayerMovesSoonAfterAnyTrouble`, with `-player-seeds 11`, four at once on four cores. Each trouble lasts 3 to 13 s. Times are from its end, or from the first new listing, until the picture moves for good.

| Trouble | Median, s | Worst, s |
|---|---|---|
| Segments fail | 0.68 | 1.62 |
| The link refuses | 0.74 | 1.03 |
| The link swallows requests for good | 0.70 | 1.81 |
| Half of all requests fail, in six ways | 0.37 | 0.89 |
| The encoder is away | 0.76 | 0.96 |
| The ledger is paused | 0.12 | 0.74 |

The bound is the 2 s for which a request may be silent. It was 2.5 s, and a probe of up to 2 s came after it. The probe now runs beside the request.
Requests bypass the browser's cache, which would serve a bad copy again, and makes a retry wait for an equal request that hangs.

Glass to glass is unchanged: 3.87 s against 3.93, in one run each.
Of the 31 browser tests that the old player had, 30 passed on the first run. The other held back the `autoplay` attribute, which is no longer used.

## What went wrong

- **Uploads of 10 s.** Each file looked like a backlog, so the player skipped to its end. The old player did too. The delay now grows by the time for which unbroken video kept the feed waiting. In a run of 55 s it skipped 8 s of the first file and stalled once, and then played all. The old player skipped and stalled at the second file too.
- **A wide tolerance for the delay.** A page that began on one segment slowed down only until it was 0.6 s short, and stayed at 3.37 s, with a third less margin. A correction now runs until the delay is met.

## Costs

Unplayed and recent segments are in memory twice, as bytes and in the browser: up to 96 s, or 36 MB at 3 Mbit/s.
With the builtin engine and keyframes over 2 s apart, a page that joins between keyframes shows nothing until the next.
There is no longer a loader that another page's hls.js could use. `Channel.segment` is what one would call.
