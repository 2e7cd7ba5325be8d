# After an outage that was longer than the ledger had run, last files got no gaps

**Found by** a tester, in over half of 32 channels. A new network's ledger was down for 70 s, while uploaders sent their last files. Their closing playlists got 409, too.

**Cause.** A new leader dates each upload back by the outage, but stopped at the clock's time 0. So files from before the outage seemed newer than those that had waited through it, which were taken for an earlier sender's.

**Fix.** The record keeps what the clock cannot hold, in a field that the snapshot already had.

Four of the 32 still got 409. A file whose gap is made after an outage is on record as 6 s old, so its sender seemed to have gone on after its own closing playlist. Only a file that the owner has taken itself shows that now.

**Tests.** `TestAClosingPlaylistThatWaitedForTheGroupIsNotRefusedForItsOwnLateFile`, `TestAnUploadsAgeCountsAnOutageThatIsLongerThanTheGroupHadRun`.

**Cost.** None. The rule is version 7's.
