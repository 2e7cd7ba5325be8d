# The gateway adds metadata after the workers, and seals it

**The problem.** ID3 and SCTE-35 were dropped at ingest, and nothing downstream could add them, since every byte and every tag is held against a proof. Released workers had to keep working, and an engine is an exact build.

## Where an item goes

| Option | Why not, or why |
|---|---|
| Workers copy it into their outputs | Every released worker and engine would be retired. Workers would read a backend's posts |
| `EXT-X-DATERANGE` for metadata too | ffprobe does not see it, and an encoder's ID3 would change its form |
| Gateways append it when they serve | It needs a second signature with no position, and every reader of stored bytes must repeat the step |
| **The listing gateway adds it, and its seal has the new hashes** | One copy and one hash for each rendition of such a segment. All other segments and proofs are as before |

The seal still covers the receipts, but a viewer no longer hashes the worker's own bytes. That gives up nothing: anyone can sign a receipt, so the seal was always the root.

An encoder's cues ride at the end of the source, in null packets. So the broadcaster's signature covers them, no protocol changed, and released workers skip them. A stream of their own in the source's PMT was not possible, since the PMT leaves before the segment's cues are known.

## My wrong guess: that a late PMT is enough

I appended a second PMT and the tags to each segment that had any. hls.js and our player got every item. ffprobe got none through a playlist, as it shows no stream that appears after its first look. Declaring the track always would have made every proof unreadable to released players. So it is a setting, `metadata_track`. It has one cost beyond the copy: a referee's hashes no longer match the parts, so a verdict on a whole withdraws all of its parts, and not only the wrong ones.

ffmpeg 5 also strips the first five bytes of each tag that it reads, and so sends broken ID3 when it copies a stream. The reader puts them back.

## How a post gets into one segment

The playlist group keeps a post until a listed segment has carried it. A position gets the waiting posts at its first `Lease` or `Open`, whose answer the gateway awaits anyway. A gateway that takes the position over gets the same ones, and a gap gives them back.

Putting a post into the segment that is under way would be up to 2 s sooner. But its `Decide` would then have to be refused and sealed again, which puts a second commit on the critical path, five times a second.

With low latency all cues go in the last part. That is committed with the `Decide`, so no item is shown in a part and then again because its segment became a gap.

## Breaks

The group pairs starts and ends as it shows entries, since only it knows their dates. A planned end is a post that the group makes itself, so it is sealed like any other. My first design left it implied by the start's duration, and a viewer who joined in mid-break could then not have told a forged end from a true one.

A tester found two breaks that never ended, each in two runs of two: one whose broadcast was ended, where `verify` then failed the honest stream, and one whose time ran out under a slate. Only segments from a sender carried ends. Now the group answers a slate that lacks a due end with that cue, and the gateway seals it again. An ended playlist keeps its break's end for the next broadcast, for as long as it keeps any entry.

A start's tag leaves the playlist with its segment, though HLS would keep it until the break is over. A tag with no proof left to fetch cannot be verified.

No library for SCTE-35 could be had where this was built. `cues/scte35.go` reads only the fields that say when a break starts and ends, in about 170 lines, and passes each section on whole. It is tested on the standard's sample messages. Replace it if a library becomes available.
