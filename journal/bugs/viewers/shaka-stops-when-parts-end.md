# Shaka stopped when a low-latency playlist had no parts

**Found by** an outside test. After three segments with no parts, from slates, an uploader or a change of the setting, Shaka refused every reload with error 4023, and stood still until parts came back.

**Cause.** With no recent parts, `.ll` was the standard playlist. Once Shaka has seen `EXT-X-PART-INF`, it requires `PART-HOLD-BACK` of every later playlist.

**Fix.** A `.ll` playlist with no parts, the source's too, has a `PART-HOLD-BACK` of 6 s. That is the three segments that players keep from the end of a standard one. The earlier objection to always declaring it was to its usual value of 1 s, at which a player stalls at each whole segment.

**Cost.** 17 bytes. Released verifiers already allow the attribute in these playlists.

**Tests.** `TestALowLatencyPlaylist`, `TestTheSourceIsLeftOutWhileThereAreParts`. No test of the repository has Shaka cross that change.
