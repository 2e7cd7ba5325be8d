# An SRT receiver's data filled a gateway

**Seen.** In an outside test a receiver sent data that was dated ahead, while the encoder was away. A gateway of 384 MB held 838 MB.

**Cause.** gosrt kept each packet until its time, and our check ran only when video was sent.

**Fix.** [A sender of our own](../../decisions/gateways/srt-sender.md), which throws data away. After 1.5 million packets that gateway holds 84 MB.

**Test.** `FuzzSRTReceiver`.

**Cost.** None.
