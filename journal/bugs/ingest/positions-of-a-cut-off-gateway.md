# A cut-off gateway's last segments got no gap

**Found by** a model-run check of clients' histories. It was shown again with ffmpeg over RTMP, by cutting one gateway from the playlist groups at four points of a segment.

**How it showed.** The gateway took 2.5 to 3 s more of the stream, and then sent the encoder away. In three runs of four, a segment that it had taken had no position: the playlist went on after a discontinuity, with one gap too few.

**Cause.** The gateway kept trying to tell the group itself. The encoder's new broadcast began after the last position that the group knew, and nothing can be put before that later.

**Fix.** A gateway keeps each encoder's newest position. While it is out of touch with a group, it gives those to a gateway that is in touch, which tells the group.
It does so in the poll that decides whether to send encoders away, and before that decision, so the positions are there before the encoder is.

| Considered | Why not |
|---|---|
| The group adds a gap for each 2 s between a broadcast's last position and the next start | It cannot tell a stream that was lost from an encoder that had stopped, so every restart would get gaps for video that never was |
| Telling only when the segment is refused | A request for a position waits 2.5 s for the ledger, and the encoder can be gone by then |

**Test.** `TestASegmentThatReachedACutOffGatewayHasAPlaceThoughItsEncoderMoves`, in `e2e`.

**Cost.** One more request between gateways every 250 ms while one is cut off. Viewers of a channel that moves see one more gap, where they saw a jump. The retry of an upload that was refused there is checked in full, and stays a gap if it comes after its 6 s.

**What is left.** A gateway that reaches neither the group nor any gateway that does can tell nobody, and RTMP, SRT and uploads carry nothing from one gateway to the next. To the rest of the network that is the same as an encoder that stopped.
`TestASegmentThatReachedAGatewayThatReachesNobodyIsAGapThoughItsEncoderMoves` showed it. It passes since [uploads have one owner](../../decisions/ingest/upload-owner.md), who sees by the numbers that a file is missing. Streams have no numbers, so for them it stays.
