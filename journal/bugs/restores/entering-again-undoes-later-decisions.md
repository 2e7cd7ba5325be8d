# What staff were told to enter again undid later decisions

Found by a tester, and a reading of the code.

## How it showed

Past a hole, a channel was made public and then private. The second was carried over, and the first was listed to be entered again, which made the channel public. So it was with suspensions, and a short retention could fall on a later channel of the name.

## The cause

One sequence was split into two lists, with no look at how they bear on each other. A request that both set a key and made a channel private was also dropped whole, if its key was out of date.

## The fix

Requests are split into clauses. One that a later clause sets again, or whose channel is deleted, is listed as `superseded`.

## Tests

`TestEnteringWhatARestoreListsUndoesNoLaterDecision` and `TestALaterKeyDoesNotUndoThePolicyThatCameWithALeftOutOne`, in `internal/ledger/money`.

## Cost

One request can give several lines.
