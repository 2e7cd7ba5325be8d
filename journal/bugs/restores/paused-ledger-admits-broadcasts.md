# A paused ledger let encoders on air, with only gaps

Found by a model-run test of the operator's tools.

## How it showed

Between a restore and its release, an encoder was admitted. Its channel was `live`, each segment was a gap, and nothing named the restore.

## The cause

The pause refused only the sale of books, which a gateway takes for a passing outage.

## The fix

A gateway's reads of the ledger say whether it is paused. The gateway then refuses each start, and says why.

## Test

`TestNoBroadcastBeginsBetweenARestoreAndItsRelease`, in `e2e`.

## Cost

One field in `SyncResponse`.
