# Books were paid out without their voids

**Found by** the lab's check on five machines, and then shown by a model-run check of clients' histories. A model's reading added the new leader and the 4,096 voids.

**How it showed.** A gateway's link lost 80% of its packets over the draw of its books. They were drawn with 32,544 standing, of which it had bought 2,384. Cancelled tickets could win, and unissued parts kept prizes in escrow for a day.

**Cause.** A void had to come before the draw. The leader [put a round off](../../decisions/payments/late-voids.md) for a gateway, but only from its own memory, and only while that gateway went on reporting.
The gateway also dropped the voids of a drawn book without a word, and those of a report that failed. And the ledger refused all further voids of a book that had 4,096.

**Fix.** What a report says of voids to come is now in the ledger's state. A drawn book whose gateway may have more takes them, and pays nobody, until a report says otherwise, or the gateway has been restarted, or `book_rounds` have passed. The rounds go on.
The gateway keeps a book until the ledger has acknowledged its last voids, repeats those that it has not, and cuts at most 4,080 tickets from one.
With the link back, the same run paid the books out with no more standing than was bought, in three runs of three.

The leader still puts a round off for a gateway that reports. Under rules with short books, a worker would otherwise know whether its ticket had won while it still had the task.
A gateway now may know the draw when it voids. It was already trusted not to void what was earned.

The audit excused a standing ticket after any fault of its gateway or of the ledger. It now does so only if the gateway died, or was out until the wait ended. It allows voids to grow after a draw only while the book is seen to wait, and checks the bound on that.
It also fails a book that still waits a task's life after its gateway was last out. Without that rule, a gateway that never settled would have held every payout for ten minutes, unnoticed.

**What is left.** The segments that are in flight as the link collapses can still be [paid for and not listed](paid-for-and-not-listed.md).

**Tests.** `TestVoidsThatComeAfterTheDrawStillCount` and `TestAWinWaitsForItsGatewayOnlyWhileThatMayHaveVoids` in `internal/ledger/money`. `TestAGatewayThatWasCutOffOverADrawStillReportsAllOfItsVoids` and `TestNoBookHasMoreVoidsThanTheLedgerKeeps` in `internal/gateway/payments`.

**Cost.** Two fields in the money state, which only commands of version 5 set. The books of a gateway that dies and is not restarted pay out ten minutes later. Until then, a worker that has won one of them counts none of its later wins in its own status; the ledger pays them as before.
