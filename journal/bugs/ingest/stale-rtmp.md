# A woken gateway started a broadcast from a closed RTMP connection

**Found by** a model-run check of recorded histories, with unchanged programs.

**How it showed.** Sources were listed in the order 2 3 4 0 1, and the live encoder was thrown off.

**Cause.** The first chunk that was read fenced whoever was on air, however old it was.

**Fix.** A segment that lay unread starts nothing, and nor does a sender that connected before the one on air. See [the rule for starts](senders.md).

**Test.** `TestAStreamThatLayUnreadStartsNothing`, and the transcript `senders.txt`.

**Cost.** It is given with that design.
