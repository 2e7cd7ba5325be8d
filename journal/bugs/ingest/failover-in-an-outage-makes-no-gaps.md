# A failover in an outage left the backup's segments with no gaps

**Found by** a tester. The primary failed 1 s into an outage of the ledger that lasted 16 s. Its backup's five to seven segments of that time were neither listed nor gaps. A primary that stayed got a gap for each.

**Cause.** A standby forgot each spare that it let go.

**Fix.** It keeps their lengths and times. On air, it first skips a position for each 2 s that it had after the channel's video ended and cannot list, less the gaps that the playlist has already.
A first form made none after an uploader: the leader dates uploads by a clock that leaves out an outage. The standby now keeps the date that it heard before.

**Test.** `TestWhatAStandbyHadInAnOutageIsListedOrAGap`. The tester's script passes, once its viewer accepts a segment with no keyframe.

**Cost.** A standby keeps 128 headers. The count of gaps can be one off, since a switch's segments are uneven.
