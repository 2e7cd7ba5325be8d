# A last file that its closing playlist had made a gap was listed after that gap

**Found by** a tester. The file lay in a paused gateway, or was just late, while `#EXT-X-ENDLIST` went through another. It then got 200, and opened the ended playlist again.

**Cause.** This round's own fix, which gave such files their gaps. Those have positions and no record, so the file looked like a new encoder's.

**Fix.** An ended broadcast's positions after its last record are those files, so any owner can count them. A file that goes on from that record, within that count, has been passed over. It gets 410, or a gap's 503 if a gateway held it.
A first file that lay unread for too long had also been refused in the words of an internal error, and now has its own.

**Test.** `TestALastFileThatItsClosingPlaylistMadeAGapIsNotListedAfterThat`.

**Cost.** None. It begins with version 7, whose records say where they end.

**Two more of the kind,** from the same tester.

| What happened | Fix | Test |
|---|---|---|
| Lost last files got no gap if the numbers wrapped there, were a clock's, or only one file had come | They are counted in the closing playlist itself, from the last file that was taken | `TestALostLastFileIsAGapWhateverItsName` |
| A file 0 that came after files 1 to 3 was taken for a restart, and listed after them | Under the same id it has been passed over | `TestALateFirstFileUnderTheSameIDIsNotListedAfterTheOthers` |
