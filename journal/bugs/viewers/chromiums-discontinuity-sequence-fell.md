# Chromium's playlists lowered their discontinuity sequence

**Found by** a reading of the code, when [those playlists](../../decisions/viewers/stock-players.md) were made. They add a discontinuity at each gap. Once that left, every later segment's number fell by one, which HLS forbids. No player was seen to mind.

**Cause.** Only the ledger knows what has left a playlist, and it counted only its own discontinuities.

**Cure.** From version 7 it also counts the entries that get one in those playlists. There are two counts, since an entry with sound alone is a hole for a picture, but not for the audio rendition.
To give every gap a discontinuity in the ledger would need no count. But every other player would get those too, and reset its decoder for nothing.

**Tests.** `TestAGapsDiscontinuityIsStillCountedOnceItHasLeftChromiumsPlaylist`, `TestHolesAreCountedAsTheyLeave`.

**Cost.** A few bytes in each change of a channel that has had a gap. Until an upgrade is finalized, the number still falls. Chromium's playlist of the audio rendition no longer adds a discontinuity at each silent segment; it has the stream's own where sound stops and returns.
