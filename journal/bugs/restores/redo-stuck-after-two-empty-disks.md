# After a recovery from two empty folders, `redo` refused every log

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of the operator's tools.

## How it showed

Two nodes of three lost their folders, and copied the third, which had missed a funding. That loss is past the promises. But a later restore then failed with "the files differ in change 2", so all since the backup was lost too.

## The cause

The ledger went on in the same life, and gave the lost change's serial to another. The two nodes' logs were on other disks, and had both.

## The fix

Where one serial has two dates, the ledger went on without the earlier change, and all that followed it before the later. A redo leaves those out, and lists each as `Forked`.
A backup may have been taken on either side of the loss, so the ledger keeps the serial and date of its last change. A redo also lists each change that is later than that, though the backup has its serial.
My second fix only warned of that where a file showed the fork, and the same attempt lost two fundings in silence by losing those files too.

| Option | Verdict |
|---|---|
| Begin a new life at such a recovery | Raft does not know that anything was lost. And a redo would then make the lost changes, though the ledger had gone on to pay the same books again |
| Let the later line of a file win, and say nothing | My first fix, since dates come from clocks. A model-run attempt to break it found that a restored node writes its backup's last changes again. The live changes then counted as lost, 54,300 of fundings among them, with "Problems: 0" |
| Let the later date win | Chosen. A recovery takes longer than the second that dates count in, and a wrong choice is at least listed |

## Test

`TestChangesThatALedgerLostAndWentOnWithoutAreListedAndNotRedone`, in `internal/ledger/changelog`.

## Cost

`redo` reads its files twice, and holds the date of each change. What it lists, staff must enter by hand.
