# A leader with a wrong clock filed usage under the wrong hour

**Found by** a model's reading of the journal, where [usage](../../decisions/payments/usage.md) admits it.

**How it showed.** With the leader's clock 50 hours off, a segment was billed in another day. The total stayed right.

**Cause.** Each batch was labelled by the leader's wall clock alone.

**Fix.** Heartbeats carry a node's date, and echoes a gateway's verdict: the median of its own clock and the nodes'. A leader labels a batch by the median of its own clock and the gateways' verdicts. With three machines or more, one wrong clock is outvoted. With one node and one gateway nobody can tell, and the gateway's stands.

A message that lay unread through a pause carries an old date, which would also have hidden the outage from the next epoch. Delay can only make a clock look slow, so a peer's is believed to have gone back only after 5 s of such readings.

**Tests.** `TestOneWrongClockFilesNoUsageUnderTheWrongHour` and `TestADateThatWasHeldUpIsNoClockSetBack`. They shift a clock inside the process; no run has changed a machine's.

**Cost.** 8 bytes in each heartbeat and echo, and a sort of about ten numbers for each batch.
