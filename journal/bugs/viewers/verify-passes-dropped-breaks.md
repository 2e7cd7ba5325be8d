# `verify` passed playlists that had lost a break's end, or all breaks and dates

**Found by** an outside test, live and in recordings.

**Cause.** It excused every planned end, since one could be an earlier break's. And a segment with no date has no date ranges, while it asked for no date.

**Fix.** It requires an end that `cues.Closes` matches to the open break, which is the group's own rule. It requires a live segment's date if its source has one, and holds a recording's implied dates against the signed ones. Chromium's playlists have neither.

The seeded test then found two more of the kind. A listed gap in a recording, and any discontinuity, made `verify` forget the open break, and so pass the loss of its end. It now forgets only at a segment whose proof it lacks, and in part where the dates leap by over 10 s.

**Tests.** `TestEachCueIsListedOnceAndEachBreakEndsOnTime` takes tags out of recordings and clips. The case "no dates" in `forged_test.go` does so live.
