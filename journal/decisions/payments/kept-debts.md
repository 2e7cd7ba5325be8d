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

- **The void may not have arrived.** The first ticket then stands, and is the pay. So the file names the report that has the void, and the ledger looks at that run's last report and its answer.
- **The ledger forgets a book** `receipt_rounds` after it is paid. So it ignores a debt that is older than that.

**A wrong first plan** was to have the next run send the void again. After the draw the ledger answers "too late", whether or not it took the first.

**Open, and new with this design.** A tester showed that an old file can pay a result twice. The void must have come too late, and the run must have reported again, before the disk goes back to a copy from under an hour before.
The ledger keeps only a run's last answer, and takes a later report to mean that the void was taken. It should keep each run's books with untaken voids for `receipt_rounds`. That was not reached.
The design stays, since the old loss took only a restart. `TestAnOldFilePaysNoDebtWhoseVoidCameTooLate` is marked.

**Not kept:** a result that could be a copy, and still waits for its 20 in time. It is not earned, and the count is in memory.
