# One lost packet failed an SRT handshake

**Found by** a model's review of the code, and shown with unchanged programs.

**How it showed.** The caller asked 30 times, got no answer, and gave up. The log blamed the encoder.

**Cause.** gosrt sends the last reply once, and drops a repeated request in silence.

**Fix.** The gateway keeps the copy that gosrt logs, until the caller's first frame, and sends it again for each repeat.

**Test.** `TestAnSRTCallerThatAsksAgainGetsTheSameReply`.

**Cost.** It rests on the form of gosrt's log, which that test guards.
