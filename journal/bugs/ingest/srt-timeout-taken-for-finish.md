# An SRT caller that timed out closed its playlist

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** A caller that heard nothing from its gateway gave up, and viewers were told that the broadcast had ended.

**Cause.** A caller sends the same shutdown packet in both cases.

**Fix.** It counts as an end only if no ACK has gone unanswered for 2 s, and the gateway has not just woken from a pause that long.

**Test.** `TestAnSRTCallerThatTimesOutLeavesItsPlaylistOpen`.

**Cost.** A caller that finishes in such a moment leaves its playlist open for a minute.
