# An SRT receiver's packet size took gigabytes

**Seen.** In an outside test, a handshake with a packet size of 0 made a gateway of 768 MB hold up to 3 GB.

**Cause.** gosrt took 44 from it in a uint32, and made a buffer of the result for each try.

**Fix.** [A sender of our own](../../decisions/gateways/srt-sender.md), which refuses a size that holds no packet of MPEG-TS. That gateway now holds 93 MB.

**Test.** `TestAnSRTReceiverWhosePacketsHoldNoVideoIsRefused`, and `FuzzSRTReceiver`, in which a call may allocate 1 MB.

**Cost.** None.
