# A starved gateway listed segments 18 s late

**Found by** a model-run check of recorded histories, with unchanged programs.

**How it showed.** RTMP segments were still missing, and no gap, up to 18 s after they were sent, and were then listed.

**Cause.** The 6 s began when the gateway read the last byte.

**Fix.** They begin when it reached the machine. Such a gap names the gateway as its cause, and the gateway's sleep no longer counts towards an encoder's 20 s of idleness. A gap still cannot appear before the gateway runs, since nobody else knows of the segment. See [the rule for starts](senders.md).

**Test.** `TestASegmentIsDatedByItsArrivalThoughTheProcessWasAsleep`, which also holds that a backlog of the sender is new when it comes.

**Cost.** It is given with that design.
