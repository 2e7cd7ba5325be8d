# A recording's playlists treat gaps otherwise than live ones

I first wrote them as live playlists are written. But a live gap leaves the window in seconds, and a recording's stays for good.
A film of seven segments was played once for each case, with default settings.

| Playlist | Chromium | hls.js | Shaka | video.js |
|---|---|---|---|---|
| Gaps in the middle, whose URL gives 404 | Needs a discontinuity | Plays | Plays | Stops |
| The URL gives an empty file | The same | Plays | Plays | Stops |
| **The URL gives two null packets** | The same | Plays | Plays | Plays |
| It begins with gaps, and 404 | Fails | Never starts | Starts | Never starts |
| It begins with a gap, and null packets | Plays | Never starts | Plays | Fails |
| It ends with a gap | Ends | Never ends | Error 1011 | Ends |

So a gap's URL gives null packets, and a playlist leaves out the gaps at both ends. `EXT-X-MEDIA-SEQUENCE` keeps the numbers, and the manifest still has every gap.
A live recording lists its newest gaps only once a segment follows, so nothing is ever taken back.

Where only one rendition is missing, the nearest other is listed. Otherwise that playlist could begin with a gap of its own, and ffmpeg would skip video that the recording has.

I also expected `EVENT` to spare Chromium the held reload that [live playlists](../viewers/stock-players.md) give it. It played in one try and failed in another, so its requests wait for the next entry here too. It offers no seeking until the recording is ready.
