# A posted break was dropped beside the encoder's

**Found by** an outside test, with no fault. The call got 201, the encoder started a break with the same segment, and the posted one was never listed.

**Cause.** A segment has room for one start, and the gateway kept the encoder's. The group took the post for listed because its position was.

**Fix.** From version 9, the group forgets a mark only if the entry has that very mark. Otherwise the next position that is taken gets it, usually two segments later, and it ends the encoder's break as any later start does.

Waiting for the encoder's break to end would keep both whole, but one with no duration may never end. Preferring the post would lose the encoder's break, which nothing repeats.

**Cost.** None.

**Test.** `TestEveryAcknowledgedPostIsListedOnceInEveryRung` failed for about 70 of its 100 seeds without this fix.
