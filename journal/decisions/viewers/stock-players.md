# What stock players need

Model-run tests played hls.js 1.7, Shaka Player 5.3, video.js 8 and Chromium 156's own player through ordinary events. Five stopped or froze one of them, and a sixth was found on the way.
The causes are from Shaka's debug log, Chromium's media log, and the source of both.

## An open playlist must not be empty

It emptied 13.5 s into an encoder's absence. hls.js and Chromium never played again.

| Option | Why not |
|---|---|
| List a gap every 2 s, as the standard advises | A publisher signs its own positions, and goes on with the next when it returns. Each gap is also an event that says video was lost |
| Keep the entries, and mark them as gaps once their bytes go | A position would change from a segment to a gap |
| Hold the request, or answer 503 | hls.js gives up after a few tries |
| **Keep the last three listed, and their bytes held** | Taken |

A holder cannot see the playlist without a read, so it goes by positions: it keeps and repairs a segment until it holds one that is three later, for at most a minute more.
That costs three segments for 45 s more after every broadcast, about a fifth of a live channel's share. A channel on air holds no more than before.
All four players then outlasted absences of 25 and 52 s, and a page that joined in the middle of one played on.

## Dates must run on exactly

Dates moved by up to 20 ms a segment toward the arrival times. Two faults of Shaka's had that one cause.

- **A reconnect froze it for 7 s.** Shaka closes a leap of the dates at a discontinuity, if it can attach the new segments to those that it has. It compares their starts for equality, so one date that is 1 ms off makes it rebuild the whole list ever after. That path takes the leap off twice.
- **It stopped where timestamps wrap.** It gives MPEG-TS to the browser as it is, and sets a new offset whenever a date differs from the timestamps. That resets the browser's count of wraps, and not Shaka's own.

I first took the wrap for a fault in our segments, since ffmpeg's own HLS played. But ours played too, as a plain list with no dates. ffmpeg's dates are exact.
Dates now ignore arrival times within 1 s. The cost is that they can be that much off.

**A discontinuity follows each wrap.** Any other new offset also resets the browser's count. So Shaka stopped when it adapted its quality after a wrap, as it does on ffmpeg's HLS, and at the wrap itself if two durations were 1 ms off. A discontinuity resets its own count too.

| Design | Shaka, adapting 4 s after the wrap |
|---|---|
| No discontinuity | Stopped for good. A seek, or a quality chosen by hand, did not stop it |
| One after the segment that wraps | Lost 9 s when the wrap was 30 ms before the cut, since the next segment's sound began before it. Three other moments played |
| **The same, and the timestamps move on until the cut is 0.5 s past the wrap** | Played at every moment tried |

The cost is a discontinuity every 26.5 hours, where the manual had promised none, and timestamps up to 0.5 s later than the sender's after a quarter of wraps.

**Still open.** A change to a rendition that Shaka has not loaded since a reconnect places it by the raw dates, and repeated 4 s in three runs, though not in a fourth. Only false dates, or none, would avoid that.

## Chromium gets playlists of its own

| Fault | Cause | Its playlists |
|---|---|---|
| A last segment of under 1 s killed it | It looks for the segment whose date is within 1 s of the last one's end, and finds that one again | Have no dates |
| It failed if it joined at a broadcast's start | With nothing left to fetch when it starts, it reloads once, and needs a new segment | Wait for the next segment, and `index` for the second |
| Any gap killed it | It skips holes of under 2 s only | Have a discontinuity at each gap, and another rendition for one that is left out |

For the short segment, leaving out only its own date does nothing, since Chromium adds up the durations. Leaving out all dates while it is last would make two reads of one position differ. Declaring it as 1 s long is false, and would break uploads of 0.5 s. Having no dates at all would cost every other player's users.
So `index.m3u8` varies by `Accept-Encoding`, which Chromium's media loader sets in its own way. Only the index varies, so a cache that ignores `Vary` gives a viewer the other form, which is no worse than before.

The added discontinuities are not counted once they leave, which the standard forbids. Counting them needs a field in the ledger. No stall showed at that moment.

**Why every request waits.** Chromium also fails when it resumes from a pause and the one reload has nothing new. Three of three did on ffmpeg's HLS. It can resume so at its start too, and one failed there on a busy machine.

| Option | Players that survived six pauses |
|---|---|
| Only `index` waits, for three segments | 0 of 4 |
| [A reload waits if its `If-None-Match` is current](chromium-held-reload.patch), with a weak tag | 0 of 4 |
| The same with a strong tag | 2 of 2, by luck: Chromium sent the tag with every second request |
| **Every request waits for the next segment** | 4 of 4 |

That had a cost which I missed. After a segment that was 4 s late, three came together, the wait added a fourth, and Chromium failed, in one run of three. So no request waits for 3 s after such a burst.
My first way to spot a burst timed segments by when viewers read them. A gateway that had only just begun to read a channel saw one that was not there, and Chromium failed to join in 11 of 24 tries.
It now goes by when the ledger decided each entry, which needs no state in the gateway. The same trial then failed in 0 of 18. [A burst takes three segments](../../bugs/viewers/stock-players-at-a-gap.md), and not two.
The other cost is at the start: the first playlist takes up to 2 s, and the first change of quality 2 s more. A cache keeps the answer for 1 s, so behind one a resume in that second can still fail.

**A wrong guess.** Chromium seemed to die at one reconnect in four. The test's page had let the browser pause a muted video, and read another player's picture in its place.

It still fails if more than three segments appear between two reloads, since it skips to the last three and leaves itself a hole. That was seen once, after a stall of 7 s.
It also failed once when the encoder dropped while it was starting, since no reload can then bring anything. The test now lets all players begin first.

## Outages of the ledger

With the ledger paused for 45 s, hls.js on one rendition and Shaka on two ran out of retries, as they did on `0855db6f`. video.js goes on, but about 10 s later than the others.
