# One book for each earned debt, so that any run can pay it

**The problem.** [A gateway's death lost the debts that it had yet to pay](../../bugs/payments/stopped-gateway-drops-an-earned-debt.md). A file alone would pay some twice: a run can die between a ticket and the file's change, and a disk can come back old.

| Option | Why not |
|---|---|
| Remove the debt from the file, and then issue its ticket | A death between the two still loses it, and an old disk pays it again |
| Have the worker keep its result until it is paid | Only the run that had the source can check it |
| Have the ledger pay every late result | It needs the ledger, whose absence is the long case. Version 6 would need the tickets too |
| Wait for the ledger before a stop | It does nothing for a death |
| **Fix the debt's book when it is kept** | |

Only the last was built. The others are from reasoning.

**The design.** A debt's cover is a book of exactly its price, and a book pays once. So a kept debt has one book id for good: that of the cover that it has, or of the one that it orders. Its cover is never renewed, and it takes no slice of a shared book.
The file has that order. Given it, the ledger makes the worker the winner of that book, or keeps the order as [arrears](arrears.md) if there is no such book. Both are safe to repeat, so nothing waits for the file.

**A wrong first plan** was to have the next run send the first ticket's void again. After the draw the ledger answers "too late", whether or not it took the first.

## The ledger decides what is still owed

A file says only what may be owed. Two things can have paid it since: its own book, which the ledger forgets after `receipt_rounds`, or its first ticket, if the void was not taken.

| Option | Outcome |
|---|---|
| Ignore a debt after `receipt_rounds`, and go by the run's last answer | Built first. [An old file paid twice](../../bugs/payments/old-debt-file-pays-twice.md), and a gateway that was away for an hour lost its debts. It fails 32 of the 200 seeds below |
| Keep untaken voids for `receipt_rounds` too | It mends the first, and keeps the hour. Not built |
| Keep every debt's id for ever | It grows with each late result, in every snapshot. Not built |
| Have the ledger pay every kept debt | Most late results are kept for a moment, and their workers would get no ticket. Not built |
| **Each report says how far its run has settled its debts** | 0 of 200 |

A debt is dated by its run's reports, and each report names the date of the oldest that is open. The ledger ignores any older debt. For the rest it remembers, with the run, each book whose voids it did not take, and each forgotten book that one ticket may have won whole.
So a living run leaves nothing behind, and a dead one's memory stands still until it is one of over 16 runs of its gateway. A debt whose void has not come waits with the run, since a dead run's report can reach the log late.
A run that pays a kept debt itself lodges the debt with its ticket, in case the book has expired. The file has a hash.

`TestADebtIsPaidOnceFromAnyFileAtAnyTime` has the 200 seeds.

**Left.** The ledger remembers none of this before the upgrade is final, so it [ignores a debt that was kept before then](../../bugs/payments/debt-before-finalize.md). A lost or damaged disk loses a debt that no ledger node had heard of.
If the ledger pays a debt whose ticket was tallied and then died unlodged or expired, the statement counts both as issued. No money moves by that.

**Not kept:** a result that could be a copy, and still waits for its 20 in time. It is not earned, and the count is in memory.
