# Three SRT packets killed a gateway

**Found by** a model-run review of the parsers, which then showed it on three gateways.

**How it showed.** A caller with any channel's key shook hands in SRT's version 4, and sent `HSRSP`, which only a listener should send. The gateway panicked.
Sent to each gateway in turn, it took both copies of every listed segment.

**Cause.** gosrt applies its least version and required options only to version 5, yet reads a stream id in version 4. On such a connection `HSRSP` and `KMRSP`
call functions that only a caller has. gosrt parses them on goroutines of its own, so `ingest.Parse` could not recover.

**Fix.** `srt.serve` rejects any version but 5 before it looks at the stream id. In version 4 `SetPassphrase` also checks nothing, so that door closes too.

I read every handler that a listener's connection can reach in gosrt 0.14.0. In version 5 both nil calls are behind a test of the version, each parser checks its lengths,
and FEC is never negotiated. Two things could grow outside the gateway's count:

- A packet that does not decrypt is kept until the time that its sender chose, and is left out of the buffer's statistics. These are now charged to the channel.
- A caller that never answers an ACK leaves a record of each, about 10 KB a second. That has [its own fix](unanswered-acks-grow-the-process.md).

**Tests.** `TestAnSRTCallerWithTheOldHandshakeIsRejected` and `TestSRTPacketsThatDoNotDecryptCountAsMemory` failed before. `TestOddSRTPacketsCostOnlyTheirOwnConnection`
sends 16,000 seeded packets to plain and encrypted connections. It found nothing, and guards against a later gosrt.

**Cost.** None. A real caller of version 4 has no stream id, and was refused already.
