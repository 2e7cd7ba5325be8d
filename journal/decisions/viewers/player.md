# Checking proofs in a browser

Replaced in part by [one loop fetches the player's video](player-feed.md).

## No build step

`go install` cannot run npm, and no third-party bundle is committed. So the player is ES modules, typed in JSDoc and
checked by `tsc --strict`, and an import map points at the libraries: embedded if npm put them there, on a CDN if not.
One list of hashes covers both. A bundler would have left a plain Go build with no player at all.

## One rule for signatures

The library's `verify` multiplies by the cofactor in both of its modes, and Go does not. Workers choose their own keys, so
a difference between verifiers is theirs to use. The player computes Go's equation from the library's point arithmetic.
A test gives both the same small-order keys and odd encodings, and the same broken proofs, down to the error's text.

## A late segment is not a dead gateway

The first version left a gateway after 3 s of silence. A blocking reload is silent whenever a segment is late, so one slow
segment would have moved a channel's whole audience off its CDN for good. Waiting out the gateway's own 6 s limit would
empty the buffer instead. Now a silent blocking reload is followed by a plain one, and only that one's silence counts.

## Segments that have left the playlist

A segment's URL has its hash but not its holders, and a proof's has neither. A gateway that remembers the playlists that it
served would cover most requests, but not the one that matters: a viewer who has just moved to a gateway that never read the channel.
Asking every gateway would let any made-up URL cost a broadcast. So the playlist group keeps removed entries for 20 s.

## Rendering playlists

Rendering was expected to be the hot spot. It is 0.8 µs (1.9 against 1.0 for a read that finds it rendered), in a read
that takes 24 µs over HTTP with its client. What the remembered page really saves is ledger reads: it shows that a
blocking reload is not too far ahead, so that costs one read and not two, and it finds most segments with none.

## How far behind to play

hls.js keeps three segments back by default. Once the wait had fallen to tens of ms, that was nearly all of the delay: 6.1 s from glass to glass.
The delay was measured from pixels, since the signed time leaves out the encoder. ffmpeg drew the clock into each frame as 20 bars, and
Chromium read them from the frames that it presented. Players with different settings watched one 720p30 broadcast side by side, through a proxy on one gateway.

| Seconds behind the newest listing | Glass to glass | Stall with a worker frozen | With the gateway frozen | The same, after the fix below |
|---|---|---|---|---|
| 6, as before | 6.09 | None | None | |
| 4.1 | 4.18 | None | None | |
| **3.8** | 3.88 | None | 2.3 s | None, in three players |
| 3.4 | 3.48 | None | 2.7 s | None |
| 3.0 | 3.08 | None | 3.1 s | 0.6 s |

Each cell is one player in one run. A frozen gateway should cost a second: the blocking reload is 0.5 s overdue when it gives up, and the hedge comes 0.5 s later.
The first run lost four. The proxy's origin is also in the page's list under its own name, so a hedge can go to the same frozen gateway, and there
it waited out another blocking reload. The player at 4.1 presumably drew another gateway. Now a request that is itself a hedge is overdue, and is hedged after 0.5 s like any other.

3.4 held too, but with nothing to spare if the hedge goes wrong once. 3.8 leaves 0.6 s under the aim of 4.5 s for a heavier source and a real network.

A player that joins cannot tell how old the newest listing is, so it starts up to 2 s too far back. The playlist's dates could tell it, but a wrong
clock would then start it with an empty buffer. A jump after the first blocking reload would be seen. It plays 10% faster, for up to 20 s.

## A session for each set of tracks

A browser fixes its tracks at the first segment, and plays only where it has all of them. A broadcast without sound therefore froze a player that had begun with sound.
Starting again did not help, because the new player began three segments back, in the old broadcast. In a run with real encoders it stood at one frame for good.

A session now stops loading at a discontinuity where the tracks differ, and plays out what it has. The next session is shown the playlist from that position on.
Cutting the playlist, where a start position might do, also keeps a reload or a change of rendition from reaching back. The change cost 0.5 s of still picture.

A watchdog covers whatever else leaves the browser with video that it does not play. Its first version timed from when the picture stopped, so
it fired as soon as the segments after a gap came, and an older test caught the restart. It now times from when there is something to play.

## A wrong key

Stopping at any proof of another network would let one bad cache stop a player that three honest gateways could serve.
It stops only when the page, too, names another key than the link does.

## After an outage, and across a change of tracks

Kill an encoder and start it 30 s later, with the quality on Auto. Times are from the encoder's start until its second segment plays, in three runs each, on a busy machine.

| | Before | After |
|---|---|---|
| Back after 30 s | 34.9, 34.9 and 36.6 s, blaming the viewer's connection | 6.6, 6.8 and 6.6 s. Its first segment plays 2 s sooner |
| A silent stream returns with sound, after 0, 4 and 8 s | 7.0, 8.8 and 7.7 s, saying that the browser cannot decode it | 5.2, 6.6 and 6.8 s |

Once a playlist has drained, hls.js has nothing by which to join the next segments to those that it holds. The session now stops it at the first empty playlist, polls by itself, and begins a new session at the first segment that is no gap.
The viewer's connection was then blamed only while a segment was being fetched. That still blamed it for the first segment after any stall, as a run under load showed. Now the fetch must have taken longer than the segment lasts.

The first test for this had a source of 160x90, and the old player came back in 4.6 s. So small a source has one rendition, and the freeze needs several. The tests now use a tall picture.

A pause was undone because every session began with `autoplay`. The pause is now handed from one session to the next. It is taken from the video's events, since a video that has ended or failed is paused too.
A poll that assigned its result to the next position also erased one that a change of tracks had set, and stopped an existing test for good.

Firefox is driven over Marionette, which is JSON on a socket, so it needs no driver and no library.

## While the top rendition is left out

A trimmed rendition has `EXT-X-GAP` for as long as the shortage lasts. A proxy showed 720p so for 1 and for 12 segments, to Chromium, in three runs of each case.

| Player | Before | After |
|---|---|---|
| Ours, on Auto | Stepped down with no stall. Over 12 segments it tried 720p again, and did not show two of them | Every segment, no stall, and back at 720p within two segments |
| Ours, with 720p chosen | Skipped the one. Froze for 20 to 22 s over the 12 | Steps down to 480p, and is back within two segments |
| Stock hls.js 1.7.4, on Auto | Steps down with no stall or skip, and had not come back 14 s after the shortage | |

The player now reads each playlist before hls.js does. A gap whose segment has a proof is one rendition's alone, so it caps the level, and polls that playlist until it has video again.
Putting a lower rendition's segments into the playlist would need no switch, but changes the picture's size with no discontinuity. It was not tried.

A first set of runs after the change met a load of 87 on 24 cores. Most stood still for 0.35 to 0.9 s and skipped segments before the shortage began. Those on Auto were repeated, and those by hand were not.

## The first picture within 4 s

Times are from the start of an encoder that had been dead for 30 s, to the video's `playing` event, on a shared machine. The floor is the first listing, at 2.35 s on idle cores: 2 s of video and the encoder's own start.

| Step | Runs, in s | Load on 24 cores |
|---|---|---|
| Poll each second, and wait for two segments | 4.49, 4.60, 4.74 | About 65 |
| Start on one segment, 0.9 s after it is seen; poll every 0.25 s | 3.90, 4.20, 4.33 | About 70 |
| The same after 0.6 s | 3.25, 3.69, 4.03; then 3.57, 3.74, 3.84, 4.46 | Cores of its own; then about 80 |
| **A blocking reload in place of the poll, and 0.7 s** | **3.17, 3.19, 3.20**; and 3.78, 4.02, 4.39, 4.56 with the listing at 2.5 to 3.4 | Cores of its own; and about 150 |

The spread of the third row was first put down to load. The browser's own timings showed polls answered in 5 ms with the old text: its cache keeps a playlist for the `max-age` of 1 s, so polling faster gains nothing.
A blocking reload has a new address for each position, is answered at the listing, passes through a CDN, and makes fewer requests. It is the loader's own function, so a late segment is still no reason to leave a gateway.

The price is margin. After such a start the player has about 1 s in hand for a late segment, where it usually has 1.8, until a stall adds to it. Starting at once would leave none, and the second segment would stall it. No run stalled in the 15 s that followed.

A new test of a pause across a timed-out broadcast failed in two of its first four runs. The page says "Playing" a moment before the browser begins, and a script's `pause()` in that moment raises no event, so the player never heard of it.
That cause is inferred: the failed run's video stood still and then started by itself. A viewer cannot press pause on a video that has not begun. The tests now wait for the picture to move, and passed 12 of 12.

## A wait that ends early is no failure

Once gateways ended a stopped channel's blocking reloads after 750 ms, the player took each 503 for a failure and began a new session. One that began just as video returned waited for a second segment, and the test of resuming failed in 2 of 13 runs.
The player now reads the playlist plainly after such an answer, and starts anew only if that fails too.
