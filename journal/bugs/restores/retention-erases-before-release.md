# Retention erased video before the release

Found by a reading of the code.

## How it showed

Stale archives look whole, so the restored ledger was not paused. It had a short retention that its owner had since lengthened, and recorders erased by it.

## The cause

Erasure waited only while the ledger was paused.

## The fix

It waits for the release, as withdrawals do.

## Tests

`TestNoRecordingIsErasedBeforeTheRelease`, in `internal/ledger/money`.

## Cost

After any restore, expired recordings and those of deleted channels stay in the store until the release.
