# A restore's pause used up the time to convict a retired worker

Found by a model's reading of restores, and shown by a test.

## How it showed

A worker was retired just before a restore, or during its pause. The first round after the release gave its bond back, so a verdict that had been waiting found nothing to hold.

## The cause

Rounds go on in the pause, and verdicts are refused. An open dispute keeps a bond locked, but disputes are in no backup.

## The fix

The release starts the unlock period of every such bond again.

## Test

`TestAPauseDoesNotUseUpTheTimeToConvictARetiredWorker`, in `internal/ledger/money`.

## Cost

An honest operator waits up to one more unlock period.
