# Gaps came after their 6 s

**Found by** a model's reading of the promises, which had grown exceptions, and of a test that allowed 7.5 s.

**How it showed.** A read just after a deadline showed neither a listing nor a gap. A gateway that died as its segment ended made the gap up to 100 ms later still, and a restart of the ledger up to 2 s.

**Cause.** There were three. The group's clock moved only with a log entry, up to 100 ms apart, and a read did not move it. A segment that ended up to 100 ms early was left to its lease, which counts from the nominal end. And a new leader that could not read a dead gateway's clock waited 2 s for it, however long the outage had been.

**Fix.** The leader knows when its machine is next due. It proposes an entry then, and answers no later read without one. A segment that ends before its nominal end is opened at once. Where no gateway's clock tells an age, the outage is charged by the batches' dates, which can only bring a gap forward.

**What failed.** Taking 100 ms off every lease cost no command, but made gaps early. `TestPublisherThatStopsPaysForWhatItSentAndLeavesAGap` caught that.

**What cannot be fixed.** A gateway that dies before its message leaves has told the group nothing. To the group that run is the same as one in which the encoder stopped, or had yet to end its segment, and there a gap would be wrong. Only a publisher knows better, and it resends. Likewise, with the gateway gone and the wall clock behind, nothing tells a long outage from a short one. The group could only give up its 2 s of waiting, and with them every segment in flight at each restart.

**Test.** `TestAReadAtTheDeadlineShowsTheGap`, `TestOnlyASlowSegmentIsOpenedAfterItsLease` and the transcript `restart.txt`. `TestGapsAreShownWhileOnlyTheMoneyGroupIsOut` now reads at 6 s exactly.

**Cost.** One more playlist command for each segment that ends early, and an entry for each timer of a quiet group. Neither was measured at scale. A clock that is ahead can make a gap of a segment whose gateway reaches a new leader late.
