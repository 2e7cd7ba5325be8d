# The player finds its way in a recording by the signed manifest

## The problem

A viewer could go back only the 30 s that the browser held. Recordings have playlists, but those are not signed, and one of 12 hours has 21,600 entries for each rendition. A viewer who has rewound a live channel would reload that every few seconds.

## Options

| Option | For | Against |
|---|---|---|
| Read the recording's playlists, and check each segment against the manifest | The live feed would do as it is | A reload grows with the recording, and the pages must be read anyway |
| Read pages only, and take an entry for 2 s | No change of format | Short segments shift every later time, so a link would name another moment than in a stock player |
| Search the pages by date | The same | Seven reads in turn for 12 hours, and dates may be absent or go back |
| **The manifest gives each page's end time** | One page for any seek. Times are signed, and equal the playlists' | 8 bytes for each page |

Only the last was built. The others were ruled out by reading.

## The design

`RecordedFeed` stands beside the live feed, and they share the loop of retries and the timing of downloads. A seek that the browser cannot serve makes a new feed, so no state survives one. Four pages are kept.

A segment plays only if its page's hash is in the manifest, its proof's hash is in that page, and the proof holds for the page's position. A cache can therefore not drop, repeat or reorder segments unseen. One that it spoils three times is left out, and counted.
An outage skips nothing, since a recording will still be there.

The label comes from the feed. What came by the manifest says "Recorded" and never "Live". What came by the live playlist with an old signed time still says "Not live".

A viewer who pauses a recorded channel for over a minute is handed to the recording, behind what the browser holds. The link to a moment names the recording, and leaves the viewer's token out.
A page for one recording never asks for the live channel, because its token may open nothing else.

## What it gives

Headless Chromium, a gateway and a recorder on a folder shared 4 cores of a busy machine with two other browser tests. The recording had 12 hours of 320x180, so these are the costs of its length and not of its video.

| | |
|---|---|
| From opening the page at 7 hours to playing | 0.7 s |
| Five seeks, seen by polling every 0.1 s | 0.12 to 0.24 s |
| The index, the manifest and the pages for all six | Under 200 kB |

In a recording of a minute, 200 seeks in 10 s left 41 MB on the script's heap. A pause of 95 s, across a reconnect with another picture size, went on from the same second.

A live viewer of a recorded channel pays for the timeline with the manifest and the last page every 10 s. Any other live viewer makes one request in 10 s that gets a 404.

## What went wrong

- The first test of tampering saw the player refuse one copy and then play on. It had moved from the bad cache to the gateway that the page names, as it should. The test now withholds that list.
- On a phone the clock was cut off, so the length is left out there.
- After a seek that could not be served, the last segment's label stayed. It is now shown only with a picture.
