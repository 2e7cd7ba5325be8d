# An SRT restream lost its end to the receiver's latency

**Seen.** In an outside test, a receiver with a latency of 8 s lost the last 7.2 s.

**Cause.** The close waited for the URL's latency. SRT uses the longer of the two sides', which gosrt does not show.

**Fix.** [A sender of our own](../../decisions/gateways/srt-sender.md) waits for the agreed one, up to 12 s.

**Test.** `TestAnSRTRestreamEndsAfterItsReceiversLatency`.

**Cost.** Such a connection closes that much later.
