# After an outage a slate had other tracks than its stream, and never the metadata track

**Found by** outside tests. After 36 s without workers, a channel with the `audio` rendition got a slate with no picture, and a radio channel one with a picture. Their broadcasts were split into three and two recordings. And ffprobe found no metadata in a clip that began in a slate.

**Cause.** A slate's tracks were guessed from the entries that were still listed, which were gaps or only sound. A returning encoder's stand-in tracks came from the same guess. Slates never read `metadata_track`.

**Fix.** Each decision brings its source's tracks and format of sound, even a gap's. The group keeps their sum in the playlist's header until the playlist ends. So a slate also no longer fetches a segment to learn the format. The guess stays for groups of version 8.

I first thought of working the tracks out from the listings, in the group. A listing of `audio` alone does not say whether its source had a picture, and none has the sample rate.

**Tests.** `TestAPlaylistKeepsItsTracksThroughGapsUntilItEnds`, `TestASlateHasItsSourcesTracksWhateverIsListed`.

**Cost.** 9 bytes in each decision, and in each change of a playlist.
