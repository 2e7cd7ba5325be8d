# A restore used positions again

Found by the outside check of promises.

## How it showed

Media sequence numbers fell by up to an hour's worth, and named other video. The manual allowed it, and told staff to purge their caches.

## The cause

Playlist groups come from the hourly backup.

## The fix

Every channel leaps. [The decision](../../decisions/ledger/positions-after-a-restore.md) says how far, and what stock players needed.

## Tests

`TestNoSequenceFallsAndNoListingBecomesAGapThroughRestores` in `internal/ledger/playlink`. `TestSendersAndViewersGoOnThroughTwoRestoresAndNothingGoesBack` and `TestStockPlayersOutlastARestore` in `e2e`.

## Cost

A field in the playlist log and in both snapshots. Positions grow by 316 million for each year of the network's age at its last restore.
