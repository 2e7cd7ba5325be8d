# A pause of the ledger was put down to workers

**Found by** `TestStaffCanSeeWhyASegmentWasLate`, in a full run.

**How it showed.** With the ledger paused for 3.5 s, a segment's record said "after its last byte, its workers took 1.7 s".

**Cause.** Since [bought-twice-after-a-pause](../payments/bought-twice-after-a-pause.md), a gateway holds a trailer back until the ledger confirms its position. That wait lay between two marks that both belonged to workers.

**Fix.** The confirmation is marked, and the time up to it counts as `lease`.

**Tests.** That one, and a case of `TestEachSlowSegmentGetsItsCause`.

**Cost.** None.
