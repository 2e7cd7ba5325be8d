# One wrong clock at a restore made a later restore drop changes

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores. The lost changes and the false problem are fixed. **Broadcast numbers still go back, and a pause with no redo can still be dropped.**

## How it showed

The leader's clock was 8 hours ahead at a restore, with no gateway running, and was then set right. Staff took a second backup. They restored the first backup again, funded an account and revoked an admin while paused, redid and released. Later they restored the second backup, with all logs.

1. The second restore's `redo` listed its own life as `Forked`.
2. Broadcast numbers went back by 8 hours' worth.
3. The third restore passed over the funding and the revocation, and did not offer `--reopen`.

## The cause

With no gateway linked, the ledger's date is the leader's own clock. So life B was named in the future, and the next life, C, sorted before it. When the redo met B, `outlive` began a life D, but what C had logged kept its early name. A backup of B closes every life with a name before B's, and so closes C, though D's release has it.

The same early name did harm from any backup: B's settings won over those that staff had set in C, though they came before.

## The fix

C and D have the same restore date, so the logs already say that D took over from C. C's changes now count as made just before D: for what a release has closed, and for which setting is the newest. `redo` sends D's first line ahead of the others, so that the ledger knows of D when it meets C. It no longer looks for forks in the lives of the present restore.

This corrects a rule of money 5, which no release has. Nothing changes unless `outlive` has run, which takes a wrong clock.

Having ledger nodes outvote each other's clocks would make this rarer. It needs a new message, and does nothing for a ledger of one node.

## What is left

**Broadcast numbers.** Gateways count from the restore's date, which `outlive` leaves alone, since nodes know a restore by it. The cure is for gateways to count from the life's name, and to read it again at the release. That was not tried: the same number decides which broadcasts may leap and which events are dropped, and there was no time to test those.

**A life with no redo.** One that is released or restored again before any redo has shown it the later name has no heir. In the logs it looks like a life that came before B, and that B's release went on without, since only [dates](fast-clock-undoes-restore.md) tell those apart. `redo` passes its changes over.
With fast clocks added to `TestRestoresAndRedosLoseNothingAndPayNothingTwice`, which restores in the middle of a pause, 52 of 60 seeds failed before the fix, and 10 of those still do. Some lose such a change, and some list a false `Forked`. They were not all traced.

## Test

`TestARedoAfterAFastClockDoesNotTakeItsOwnLifeForAFork`, `TestWhatWasDoneInAPauseOutlivesABackupFromAFastClock` and the seeded `TestRestoresByWrongClocksLoseNothing`, in `internal/ledger/money`. With fast clocks alone, 72 of 100 seeds failed before the fix. With fast and slow ones, 1,000 pass after it.
`TestARestoreIsDatedAfterOneByAFastClock` and `TestWhatWasDoneInAPauseWithNoRedoOutlivesAFastClock` are marked as failing.

## Cost

None.
