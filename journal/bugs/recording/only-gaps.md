# A ready recording of only gaps had no playlist

**Found by** a reading of the code. Its `playlist_url` answered 404, and it could be neither verified nor exported.

**Cause.** Playlists leave out the gaps at either end, and the index measures the segments that are left.

**Fix.** Once such a recording is ready, its playlists list the gaps, and its index the ladder.

**Tests.** `TestAReadyRecordingOfOnlyGapsHasAPlaylist`, `TestARecordingOfOnlyGapsVerifies`.

**Cost.** The index names no codecs. No stock player was tried on it, since there is nothing to play.
