# What a redo had made was in no new change log

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

Nodes are restored on new disks, and redo the old logs. At the next restore of that backup, the new logs lack all that was redone. `21d8135` then said nothing. The rebuilt redo listed it as missing, but could not make it.

## The cause

A redone change was not logged, since its own life's log had it. That log is on a machine that has just been lost, or in a copy that staff fetched for the day.

## The fix

Each node writes a change that it redoes, as it was first logged, under its own life and serial. So any number of files can have it, and it is still made once.

## Test

`TestWhatWasRedoneIsInTheNewChangeLogs`, in `internal/ledger/money`.

## Cost

A file that outlives a restore gets a second copy of what is redone, but for what is in its last MiB.
