# A busy ingest process dropped sources that it held

An outside test found it, with real processes.

**Seen.** Nine channels used a quarter of an ingest process's 128 MB. In an outage of the ledger it dropped sources at once for want of memory.

**Cause.** A flight gave up its channel's memory, and then asked for the same bytes from a smaller share. It gave up at the first refusal.

**Fix.** The source stays in its channel's memory until that share has room, or a gateway has taken it. It is given up only if it holds up its channel's live video.

**Test.** `TestASourceStaysInItsChannelsMemoryIfNoOtherIsFree`.
