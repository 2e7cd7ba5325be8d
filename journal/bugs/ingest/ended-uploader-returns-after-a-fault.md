# An uploader that `channel end` took off the air came back after a fault

**Found by** a tester, in 4 of 4 runs: after a restore, stock ffmpeg that had gone on uploading was listed and billed again. Looking for its kin, I got the same from a plain 25 s outage of the ledger, and from a restart of its gateway 50 s after the order.

**Cause.** An order holds until the uploader pauses for 12 s. A pause was any time in which this gateway had judged none of its files, so an outage was one.
A restarted gateway knew only the last file from before the order, and took one that was over 10 s further on for a stranger's. A restored playlist group has not even that file.

**Fix.** The files themselves say whether their sender paused. If numbers are missing, and the timestamps have kept up with the clock, it has not. A gateway keeps the uploaders that it is refusing when it starts afresh after a restore.

| Other way | Why not |
|---|---|
| Note each request that fails in an outage | It misses a gateway's own time down, and a request may be another sender's |
| After a restore, refuse every uploader in mid-stream if the channel was ended since the backup | A broadcast that was rightly begun after the order would stay off for good, and ffmpeg would not notice |

**Tests.** Three new stories of `TestAnOrderKeepsOutAnUploaderThatJustGoesOn` failed before the fix.

My first fix passed those and failed on real processes. It timed a file from when it was judged, and files wait out an outage in the gateway. A fourth story covers that.
A second tester then found two more faults, each now a story. Files that had waited were judged newest first, and one over 10 s older was listed. And my fix kept off, for good, a sender that had truly paused but names its files by the time of day. Numbers that rise faster than files can have been made now prove nothing.

**What stays.** Numbers that follow the clock run on while their sender rests, and numbers that wrap show nothing, so for those an outage is still a pause. With wrapped numbers and reset timestamps, the next 0 is a restart to all appearances. So is a restore that the gateway's process does not outlive. `rotate-key` and `suspend` hold through both.

**Cost.** Under a kilobyte for a day, for each channel whose uploader goes on after an order.
