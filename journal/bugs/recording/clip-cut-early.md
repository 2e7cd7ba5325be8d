# Clips and thumbnails counted gaps that the playlist leaves out

A tester's recording began with 8 s of gaps. Second 10 was picture 540 in the playlist, and 300 in a clip.

**Cause.** Each chose its own time zero.

**Fix.** Both count from where the playlist begins. A live recording's end stays its newest position, so that its last seconds are never older video.

**Test.** `TestAClipCountsSecondsAsThePlaylistDoes`.

**Cost.** The same request cuts later than before in such a recording.

**What the fix caused.** A tester found that our player, which reads no playlist, still counted those gaps. So a clip of the moment on its screen was 6 to 8 s late. And a clip up to `duration_seconds`, which counts them too, was refused.
The player now counts from the first entry that plays, for one more page fetched (`TestThePlayerCountsSecondsAsThePlaylistDoes`), and such an end is taken (`TestAClipMayEndAtTheDurationThatItsRecordingIsSaidToHave`).
