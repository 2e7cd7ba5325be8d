# The reserve paid for new segments

**Found by** a model-run test of bonds and deposits.

**How it showed.** Five accounts with small deposits and large reserves sent video with dropped frames until they were dry. No check or hedge was paid, yet the reserves paid 2,883 to 5,454, beside deposits of 11,300.

**Cause.** A first job that found no room in its own books fell through to the books for re-runs. The ledger takes those from the reserve once the deposit is dry, and did not tell the gateway so.
[Replacing every ticket at the trailer](refused-with-third-unspent.md) made the fall common: the final tickets were the reserve's, and the deposit's were void, came back, and admitted another segment.

**Fix.** A sale says whether the book is from the reserve, and the payer cuts no first job's ticket from such a book. That includes a job that starts again after its worker was lost, since the lost ticket goes back to the deposit.
Dropping the fall altogether would have been shorter, but a retry would then wait for a purchase just when many workers are lost at once.

**Tests.** `TestReserveNeverPaysForAFirstJob` and `TestFirstJobUsesTheDepositsBookForRerunsWhenItsOwnIsFull`, in payments.

**Cost.** One field in the ledger's answer. A dry account's retry now depends on its segment's [spare](dry-account-gets-gap.md).
