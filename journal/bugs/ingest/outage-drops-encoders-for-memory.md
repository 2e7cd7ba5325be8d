# An outage of 12 s dropped encoders from a lightly loaded ingest process

**Found by** a tester.

**How it showed.** At 31% of its budget in calm, the process dropped 2 of 9 encoders, and told them to raise `gateway.memory_mb`.

**Cause.** Segments wait through an outage, so each channel holds more. The channels that came last had no reservation, and any refusal of memory stopped the broadcast.

**Fix.** Before the budget of an ingest process refuses a channel, it gives up that channel's oldest segment that has been undecided for a second. This is in the budget, because the refusal can fall on any of five holds. The message names the process's own setting.

**Test.** `TestAnOutageCostsAnEncoderThatIsShortOfMemoryOnlySegments`.

**Cost.** Such a segment is a gap, though the outage might have ended in time for it.
