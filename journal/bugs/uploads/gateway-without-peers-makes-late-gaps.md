# Uploads at a gateway with no peers got their gaps up to 12 s after ingest

**Found by** an outside check of the promises, in 8 cases.

**Cause.** Such a gateway sends uploaders away, and offers their files to a peer. With none in reach it only waited, though it could reach the playlist group. Only a broadcast gave positions, and it could begin none.

**Fix.** When such a file is 5.8 s old and the group's record lacks it, the gateway takes the channel and notes a gap for it. So it does for any file that it refused for its own trouble, or held through an outage or a pause.
See [the decision](../../decisions/ingest/telling-apart-from-working.md).

**Tests.** `TestAnUploadThatAGatewayWithoutPeersRefusesIsAGapInTime`, which was marked, and `TestUploadsAreListedOrGapsInTimeThoughGatewaysLoseEachOther`.

**Cost.** A retry that comes after those 6 s was listed, and is a gap now. A healthy owner that is displaced takes the channel back with its next file, after up to 1 s and a discontinuity.
