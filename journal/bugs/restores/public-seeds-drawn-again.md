# Stale archives drew public seeds again

Found by a reading of the code.

## How it showed

Seeds are sealed up to ten minutes ahead. A ledger that was restored from stale copies sold books for rounds whose seeds the lost ledger had made public, so a worker could take only winning tickets.

## The cause

Sealed rounds were drawn at once only if the ledger was paused, and stale archives look whole.

## The fix

Every restore draws them before a book is sold.

## Tests

`TestStaleArchivesSellNoBookForARoundWhoseSeedIsPublic`, in `internal/ledger/money`.

## Cost

Open books are drawn up to ten minutes early, and claim periods and holds are that much shorter.
