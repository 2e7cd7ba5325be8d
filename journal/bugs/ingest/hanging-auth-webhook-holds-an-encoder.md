# An auth webhook that hung held an encoder for 10 s, where the manual said 5

**Found by** a tester.

**Cause.** The 5 s were looked at only between tries, and one try of an ingest process asks each gateway in turn, for 2 s each.

**Fix.** An encoder's handshake has 5 s in all, not counting a pause of its process. It is told the last gateway's cause.
An upload or a push has no handshake, and its start still ran on for 10 s. It is now cut short at 5 s if its last answer was the webhook's failure.
To cut every start short would refuse a preview on a slow uplink, and a start in an election. A new refusal code would change what programs are told, so that failure is known by its first words.
An SRT caller's 3 s are its own, and no server can lengthen them.

**Test.** `TestAnEncoderIsToldOfAnAuthWebhookThatHangs`. The webhook was asked five times, and now three. `TestAStartIsRefusedAfterFiveSecondsOfAnAuthWebhookThatHangs` took 10 s. `TestAnUploadOrAPushIsToldOfAnAuthWebhookThatHangs` has real gateways.

**Cost.** An encoder that could have been admitted after 5 to 10 s is refused. A start that the webhook approves in the last moment may take effect, though its sender is told to try again.
