# How our player plays parts

## The problem

Gateways list parts of a third of a second, but our player took only whole segments, and was 3.9 s behind the camera. It is now [1.4 s behind](glass-to-glass.md#with-low-latency).

## Options

| Question | Chosen | Ruled out, by reading |
|---|---|---|
| How hls.js gets a part | As a short segment of the playlist in memory. It accepts one with no keyframe if it follows on | As `EXT-X-PART`, which would wake its own idea of the live edge |
| How the player learns of a part | One blocking reload for each segment. Then it asks for each part by URL, until one is signed as the last | A reload for each part. Two round trips must then fit into 333 ms |
| Parts stop in mid-segment | It waits for the listing, verifies the whole segment, and plays its rest if it begins with the bytes that were played | Always leaving the rest out, which loses up to 1.7 s that the network has |
| How it knows that a channel has parts | It always asks for `.ll.m3u8`, and goes by what it last had to wait for | By `PART-INF`. That stays for three segments after parts stop, and passes a cache that drops `_HLS_part` |
| A viewer who has gone back | Still gets parts, so the way back to live is a seek | Whole segments, for fewer requests |

A part's proof binds its channel, position, index and rendition. A restore can use a position twice, and caches keep parts for a minute, so each part must also have the broadcast and the time of the one before it.

## The buffer

It keeps 1.0 s in hand just after an on-time part. A segment's last part is not held, and comes about 200 ms early, so the live edge is the median of seven arrivals.
The second stall in two minutes makes that 1.5 s, the third 2 s, and the fourth ends parts for ten minutes. Auto uses only half of the connection, which is idle for seven round trips in each segment. That share is by arithmetic.

| Through a proxy, in Chromium | Result |
|---|---|
| Ten hiccups of 300 to 700 ms | No stall |
| Three of 1.2 s | Stalls of 0.38 and 0.58 s, and then none |
| The same, without the seek of 1 ms that ends a stall | 0.57 and 0.54 s. It gains little when the late parts come in a burst |
| Round trips of 150 ms | No stall, at 3.8 requests a second |
| Round trips of 300 ms | It falls behind, stalls briefly, and catches up by a whole segment every 6 to 8 s |

Each gateway in turn was killed, and later frozen for 4.3 s. Workers were frozen, and ledger nodes killed. Two runs of ten faults had no stall. A third, on an overloaded machine, had two, of 0.56 and 0.97 s. No honest part was refused.

## What went wrong

- **The speed changed 43 times in 45 s** with round trips of 150 ms. A listed part counted twice, as backlog and as time since the last. It now changes once in 25 s. At 4 frames a second it still changes about twice a second, because parts are taken to last a third of a second.
- **A jump emptied the buffer.** It ran before the newest arrival had left the queue, and a new buffer must wait for a keyframe.
- **A shorter limit on the backlog** hid a gap, and skipped a good segment after it. An existing test caught that, and the limit is as it was.
- **A cache that was stuck on `.ll.m3u8`** was never left, because the player checked it by the other playlist.
- **A hole of 2 s after a gap** looked like the player's doing. The builtin engine copies its source, whose keyframes had drifted off the segments' starts. With ffmpeg, 20 gaps left none.
- **The picture stepped back by one frame** in two of seven runs in which a proxy replaced parts. That was not traced. The seek that ends a stall is a guess.

## Stock players

- **Shaka 5.3 showed only each segment's first part** at 25 frames a second, and often lost parts at 30. It drops all up to the next keyframe when a part's start in the playlist is 1 ms from its first timestamp. Playlists now declare true durations.
- **video.js 8 begins on a part with no keyframe,** and fails at once. It plays with `llhls: false`.
