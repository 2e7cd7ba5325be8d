# Gaps at a recording's ends gave a wrong date and a wrong length

**Found by** a tester, in 2 runs of 2. `verify` said that a recording began in 1970, and our player showed 36 s where the playlist and clips had 18. The last release has both.

**Cause.** A gap before the first segment has no date, and `verify` took its 0 for one. The player left out opening gaps, but not closing ones.

**Fix.** `verify` passes over entries with no date. The player ends a ready recording where its closing gaps begin. A live one still ends at its newest second, as its clips do.

**Tests.** `TestGapsWithNoDateDoNotDateARecording` and `TestThePlayerLeavesOutTheGapsThatCloseARecording`.

**Cost.** The player fetches a ready recording's last page before it starts.
