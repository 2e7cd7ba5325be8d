# A replaced key came back when three branches met

Found by the seeded restores, once they changed keys and owners.

## How it showed

In 4 of the first 40 seeds, a stream key or an owner's key worked that a left-out decision had replaced. After a first fix, 8 of 200 still showed it.

## The cause

There were two. A left-out change of key was dropped if the ledger had any later one, though that could be the very key which it replaced, entered again or carried over. And left-out decisions were ordered by their counts, though a restore may carry a decision with a high count onto a branch whose counts are low.

## The fix

A decision names the key that it replaced, and is always carried over while that key works. Decisions are ordered by their lives first.

## Tests

`TestAnOwnerThatStaffEnteredAgainGivesWayToItsLeftOutSuccessor` and `TestWhatRestoresReportHoldsAndNobodyGetsBackIn`, in `internal/ledger/money`.

## Cost

32 bytes in the archive for each change of key.
