# After a restore was undone, a redo passed over all that followed

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test that tried to break [an earlier fix](older-backup-revives-what-release-closed.md), which had caused it.

## How it showed

Staff restored and released as a drill, and moved the old folders back. A funding, a payout and a revocation followed. After a real restore, `redo` passed over all three, and listed no problem.

## The cause

It took the release with the newest name for the one that people had gone on from.

## The fix

A release does not count if it lacks a change of an earlier life that is later than all of its own life's. `redo` then follows that earlier life, and passes over the restored one.

The first form compared the lives' last dates alone, and an existing test with a clock an hour behind failed. Dates now count only for changes that the release lacked, and only if its life's dates do not precede its name.

Still only dates say that, and old nodes may also have been started by accident. So whichever ledger `redo` follows, it lists each change that the other made meanwhile, and `--reopen` makes those too.
Making both by default was how it had been. But a book or a withdrawal that fell due in both is then counted twice, and the drill's settings win over later ones.

## Test

`TestARedoFollowsTheLedgerThatRanLast`, in `internal/ledger/money`.

## Cost

None.

If the old ledger logs nothing after it is started again, the logs are the same as if it never had been, and `redo` follows the restored one. That breaks no promise.
Each change that it then makes was confirmed by a released ledger. The old one has confirmed and paid nothing since, so nothing is lost, or paid twice.
