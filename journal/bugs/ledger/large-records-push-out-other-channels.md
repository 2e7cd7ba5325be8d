# One account's large channels pushed all others out of every gateway's copy

**Found by** an outside test of the change that counts that copy in bytes, which caused it. With 450 channels of ten long restreams each, and gateways of 512 MB, no other account's idle channel could start while the money group was out.

**Cause.** A full copy dropped the idle channel that it had had longest, whoever had filled it.

**Fix.** It drops records that are larger than the usual first, the largest first. So small ones go only when there are too many of them, as before. Many small channels of one account still push out those of others.

**Cost.** A read that overfills a copy with any large record in it walks the idle channels once.

**Test.** `TestLargeRecordsPushOutNoSmallOne`.
