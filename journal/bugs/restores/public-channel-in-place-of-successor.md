# A deleted public channel stayed in place of its private successor

Found by a reading of the code.

## How it showed

A hole hid a channel's deletion. The creation of a private one of that name came after it, and was refused when staff entered it again.

## The cause

Nothing said that the two were different channels.

## The fix

A decision names all channels that had the name before its own. If one of those lives in the restored ledger, its deletion is carried over too.

## Tests

`TestAChannelWhoseDeletionIsInAHoleGivesWayToItsPrivateSuccessor`, in `internal/ledger/money`.

## Cost

None. Archives of version 6 lack the ids, so there the creation is listed as a namesake's.
