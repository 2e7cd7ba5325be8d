# `verify` failed a live playlist with withdrawn video

**Found** while testing withdrawals. A gateway rightly answered 410, and `verify` took that for a broken channel.

**Cause.** A live playlist cannot change, so it goes on listing what was withdrawn.

**Fix.** `verify` reports such a segment or part, does not count it, and checks the next in its place.

**Tests.** `TestALiveSegmentThatWasWithdrawnIsReportedAndNotCounted`, `TestAPartThatWasWithdrawnIsReported`, `TestAChannelDoesNotPassByWithdrawingEverything`.

**Cost.** A 410 is not signed, so a cache can hide a segment with one, as it could with a gap. The report shows both.
