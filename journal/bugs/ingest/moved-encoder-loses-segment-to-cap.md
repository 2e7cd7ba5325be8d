# An encoder that moved lost a segment to its channel's cap

**Found by** a model-run test of the clients, with a drain and Enhanced RTMP. It came with [the fix for bursts](burst-takes-channel.md).

**How it showed.** An encoder within its cap moved at a keyframe, as asked. That segment was a busy one, and was dropped because "another sender is on air": 540 of 600 frames. On a network under 12 s old, a capped channel's very first segment was dropped too.

**Cause.** A sender counted as on air for 12 s after its last segment, which suits an uploader of long files. So a stream that moved or reconnected yielded to itself. And a channel that had never broadcast counted as heard at time 0.

**Fix.** A stream yields only to one that has been heard since it connected. If the other has not been, the start waits until that one's next segment is overdue. A channel that has never broadcast has nobody to yield to.

A gateway could instead have told the group that a connection had closed. One that dies cannot.

**Test.** The transcript `yielding.txt`, in the playlist package.

**Cost.** Such a first segment is listed up to 2.4 s late. A stream over its cap can take the channel from one that has stalled for 3.4 s.
