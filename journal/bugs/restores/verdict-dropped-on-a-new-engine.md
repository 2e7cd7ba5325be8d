# A restore dropped a verdict on an engine that was approved since the backup

Found by a model-run test of the operator's tools.

## How it showed

A dispute waited through a restore. The referee found the cheat before the redo, and the ledger answered that the engine was never approved. The referee closed the dispute, and the cheat kept its bond and its work.

## The cause

[The same mistake](verdict-dropped-in-restore.md) had been mended for an unknown worker. The engine is checked outside the command, and I had read only the command.

## The fix

While the ledger is paused, that refusal says to try again. I took a conviction's other answers for final, which was [wrong again](overturn-pardons-later-verdict.md).

## Test

`TestAVerdictWaitsForItsEngineToBeRedone`, in `internal/ledger/money`.

## Cost

None.
