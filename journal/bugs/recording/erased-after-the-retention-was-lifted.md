# Recordings were erased after their retention had been lifted

**Found by** an outside test. An owner set too short a retention, saw the first of 25 recordings go, and lifted it. Recorders went on erasing.

**Cause.** A sweep read a channel's retention once, and then deleted for up to ten minutes.

**Fix.** It reads it again before each deletion.

**Test.** `TestASweepErasesNoMoreOnceTheRetentionIsLifted`.

**Cost.** One call to the ledger for each recording that expires. The one deletion that is under way still finishes.
