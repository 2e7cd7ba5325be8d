# The lab's report called listed segments gaps

**Found by** an outside test of overload.

**How it showed.** A run with starved gateways reported 3,073 gaps, where senders had been told of about 380. That pointed at listing, though the trouble was in answering viewers.

**Cause.** `gaps` counted every segment that was taken, and that the observer did not see listed.

**Fix.** That figure is now `lost`, and the scenarios' targets on it have the same bounds. It splits into `unseen`, whose senders were told that they were listed and of which the observer read nothing, and `gaps`. Both still wait for ever in `wait_ms`. Compare `gaps` in older entries with `lost`.

**Test.** `TestAListedSegmentThatTheObserverNeverSawIsLostButNoGap`.

**Cost.** None.
