# A restream dropped a backlog, and said nothing

**Found by** an outside test. Of 40 s that were sent at ten times real time, a healthy service got 26.

**Cause.** A segment that had waited 12 s was passed over, whatever it had waited for.

**Fix.** That limit is gone. Only a service that has failed misses segments, and its state says so. It is `too_slow` once its own writes have put it 6 s behind, and then begins again at the newest segment, which it did not the first time. A source that must wait is pinned in the store, as a viewer's download is. One that no gateway has is logged and counted.

Two more losses of that kind were found by reading. A short broadcast was lost if it came while the last was still being sent. And a restream began at the first segment that was ready, which need not be the first.

**Tests.** `TestAServiceThatKeepsUpGetsAllOfABacklog`, `TestARestreamBeginsWithAFirstSegmentThatWasReadyAfterLaterOnes`, `TestFailingAndSlowServicesHarmNoOther`.

**Cost.** A backlog goes out at twice real time, so a minute of it takes half a minute. MediaMTX takes it all, but its recorder starts afresh whenever a stream is 5 s ahead of its clock.
