# An auth webhook that hung held an encoder for 10 s, where the manual said 5

**Found by** a tester.

**Cause.** The 5 s were looked at only between tries, and one try of an ingest process asks each gateway in turn, for 2 s each.

**Fix.** An encoder's handshake has 5 s in all, not counting a pause of its process. It is told the last gateway's cause.
An upload or a push still waits for its last try. That is a start, which may take effect though it is cut short. An SRT caller's 3 s are its own, and no server can lengthen them.

**Test.** `TestAnEncoderIsToldOfAnAuthWebhookThatHangs`. The webhook was asked five times, and now three.

**Cost.** An encoder that could have been admitted after 5 to 10 s is refused.
