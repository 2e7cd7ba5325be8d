# A lost ledger's fast clock makes a redo take a restore for undone (open)

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's reading of [the rule for undone restores](undone-restore-voids-later-changes.md), and then shown with the money machine and real change logs. It was not shown on separate processes.

## How it showed

It takes all of these:

1. A ledger whose clocks are ahead is lost.
2. It is restored and released without its last change, as when a log is not at hand.
3. Before the restored ledger has logged anything that is dated as late, it is restored too, from a backup older than the first restore.
4. That `redo` is given the log that was missing.

`redo` then follows the first ledger, and passes over what the restored one confirmed: in the test, a funding. It lists each such change as `Forked`, and `--reopen` makes them.
Leaving that log out from the start gives the right state. Restoring again without it does not, since the first `redo` has written its change to the new logs.
If the first `redo` had every change, a fast clock does no harm.

## The cause

Only dates say which of two ledgers ran last.

## Why no fix is possible

Two histories were played. In one, a ledger whose clock is an hour ahead makes a change, and is then replaced. In the other, its clock is right, and staff start it again an hour after the restore, and it makes that change.
The change logs of the two are the same, byte for byte, and so is the backup. The first needs the restored ledger to be followed, and the second the old one. So any rule that reads them is wrong for one. No new field helps, since the two ledgers never meet.

| Idea | Why not |
|---|---|
| Always follow the newest release | That was [the earlier bug](undone-restore-voids-later-changes.md), which takes no wrong clock |
| Make the changes of both | A book or a withdrawal that fell due in both is counted twice |
| Distrust a date that is still to come | It fails once that time has passed, and a slow clock where `redo` runs would bring the earlier bug back |
| Go by the order of lines in a file | The missing change and the release are seldom in one file |

Only staff know which it was, so `redo` lists what it leaves out.

## Test

`TestARestoreIsNotTakenForUndoneThoughTheLostLedgersClockWasAhead`, in `internal/ledger/money`, marked as a known bug.
