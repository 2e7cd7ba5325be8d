# The playlist closed though a backup waited

**Found by** a tester.

**How it showed.** A piped publisher or an uploader finished, or an RTMP encoder did during an election. Players stopped at ENDLIST, and the backup went on for nobody.

**Cause.** Only RTMP and SRT waited for a standby. They took a lack of an answer for nobody, and a new leader's empty roster too.

**Fix.** Every sender ends through `Server.End`, the signed push included. It closes the playlist only after a leader has said that there is no standby. A leader says that its roster is incomplete for its first 4 s, and while a standby has gone unheard. A standby now reports that it has left, so that nobody waits for it.

**Test.** `TestAStandbyGoesOnFromEverySenderThatFinishes`, and the two of a finish during an election.

**Cost.** One unlogged question at each end. ENDLIST comes up to 4 s later after an election, and up to 12 s later beside a standby that is frozen, cut off or unable to start.

`TestAPushThatEndsLeavesThePlaylistToItsStandby` in `e2e` then found one more case: a backup that had just been replaced, and still reported its old broadcast. That now counts as a standby.
