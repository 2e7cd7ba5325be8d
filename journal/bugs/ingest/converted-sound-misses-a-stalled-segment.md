# The last converted sound before a stall became a segment of 1 ms

**Found by** a try of WHIP with a slate. After a dead link, the playlist had segments of 1.16 and 0.001 s before the slate.

**Cause.** The converter holds about 80 ms until more sound comes. A stall ended the segment without it, so it followed alone, at the broadcast's end or after the pause.

**Fix.** A stall has the converter give all that it has, before the segment ends.

**Cost.** The next sound starts a new process. If a backlog follows, its join has up to 21 ms of padding.

**Test.** `TestAStalledSegmentHasTheSoundThatWasBeingConverted`.

**The rest of that try held.** In each of two cells, Chromium left by `DELETE` at the other ingest process, returned, lost its link, returned and was ended. The slate came 1.5 s after the `DELETE`, and 6.7 to 7.4 s after the link died. There was no gap, the sound was within 36 ms, and the playlists verified.
