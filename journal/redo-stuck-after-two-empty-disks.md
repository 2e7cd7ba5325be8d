# After a recovery from two empty folders, `redo` refused every log

Found by a model-run test of the operator's tools.

## How it showed

Two nodes of three lost their folders, and copied the third, which had missed a funding. That loss is past the promises. But a later restore then failed with "the files differ in change 2", so all since the backup was lost too.

## The cause

The ledger went on in the same life, and gave the lost change's serial to another. The two nodes' logs were on other disks, and had both.

## The fix

A file is written in order. So where it has two changes under one serial, the ledger abandoned the first, and all that followed it. A redo leaves those out, from every file.

| Option | Verdict |
|---|---|
| Begin a new life at such a recovery | Raft does not know that anything was lost. And a redo would then make the lost changes, though the ledger had gone on to pay the same books again |
| Let the later date win | Dates are whole seconds, by clocks that may be wrong |

## Test

`TestChangesThatALedgerLostAndWentOnWithoutAreNotRedone`, in `internal/ledger/changelog`.

## Cost

`redo` reads its files twice, and holds a hash of each line of one. If no file has both changes, it still stops, and says which file to leave out.
