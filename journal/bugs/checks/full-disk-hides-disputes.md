# A leader with a full disk told gateways of no dispute

**Found by** an outside test. The money group's leader had a full disk. Its log had room set aside, so it went on leading.

**How it showed.** Bytes that had failed a check were listed at another gateway. An accused worker's jobs went unchecked there, and when it retired its bond was returned. Two of three nodes had the dispute all along.

**Cause.** A store showed a dispute only once its file was written, and gateways and unlocks go by the leader's store alone.

**Fix.** A store shows a claim before it writes it. A write that fails is still an error to the sender, so that node does not count toward the majority. The claim is written at its next filing or sweep.
To hand the lead over as well was proposed. It is not needed, and would not help if all disks were full.

**Tests.** `TestALeaderThatCannotWriteStillTellsGatewaysOfADispute` and `TestAClaimThatOnlyMemoryHasDoesNotCountAsKept`.

**Cost.** None.
