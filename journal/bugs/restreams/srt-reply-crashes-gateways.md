# An SRT receiver's reply ended one gateway after another

**Seen.** An outside test's mock receiver answered with a handshake of version 4, and then two messages about keys. The gateway panicked, and the lease took the restream to the next.

**Cause.** gosrt read those on its own goroutines, outside `crash.Contain`, and called a nil function.

**Fix.** [A sender of our own](../../decisions/gateways/srt-sender.md), which reads no key from a receiver.

**Test.** `FuzzSRTReceiver` has those packets among its seeds. It cannot run on the old code, where the outside test showed the bug.

**Cost.** About 400 lines.
