# One unanswered listing stopped all erasure

A tester's S3 service never answered one listing. A deleted channel's video was still there 11 minutes later, and nothing was logged.

**Cause.** The sweep listed with no deadline.

**Fix.** Each request but one for video has 30 s. The rest after a sweep follows the shorter of the last two, or that timeout would have earned ten minutes.

**Test.** `TestAListingThatIsNeverAnsweredEnds`.

**Cost.** A store that takes over 30 s to list or to read a head counts as down.
