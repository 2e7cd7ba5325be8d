# After an upgrade was tried twice, no change was logged

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

Staff upgraded, went back by the backup, and upgraded again. A revocation and a payout then reached no log, and the next restore undid both.

## The cause

Every first life had the name 0 and counted from 1, and the file dropped each serial that was not above its last. A trial network's log in the same place did the same.

## The fix

The first command of format 5 begins a life with a name of its own, and each line names its network. A line is dropped only if the end of the file has that very change, or later ones of its life. Where a clock is behind, a life's name takes chance from the draw, so two restores of one backup still differ. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestAnUpgradeThatIsTriedAgainLogsItsOwnChanges` and `TestTwoRestoresOfABackupDifferWhenTheClockIsBehind`, in `internal/ledger/money`. `TestAnotherNetworksLinesAreNeitherRepeatsNorRedone`, in `internal/ledger/changelog`.
