# One wrong clock at a restore makes a later restore drop changes

Found by a model-run test of restores. **Open.**

## How it showed

The leader's clock was 8 hours ahead at a restore, with no gateway running, and was then set right. Staff took a second backup. They restored the first backup again, funded an account and revoked an admin while paused, redid and released. Later they restored the second backup, with all logs.

1. The second restore's `redo` listed its own life as `Forked`.
2. Broadcast numbers went back by 8 hours' worth.
3. The third restore passed over the funding and the revocation, and did not offer `--reopen`.

## The cause

With no gateway linked, the ledger's date is the leader's own clock. So life B was named in the future, and the next life, C, sorted before it. When the redo met B, `outlive` began a life D, but what C had logged kept its early name. A backup of B closes every life with a name before B's, and so closes C, though D's release has it.

## Test

`TestARedoAfterAFastClockDoesNotTakeItsOwnLifeForAFork` and `TestWhatWasDoneInAPauseOutlivesABackupFromAFastClock`, in `internal/ledger/money`, are marked as failing.
