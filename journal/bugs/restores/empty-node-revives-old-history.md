# An empty node brought the ledger from before a restore back to life

Found by a model-run test of the round's fixes to the ledger.

## How it showed

Two of three machines went dark, and staff restored on the third and two new ones. The two came back, and waited. When the third was then emptied, it answered them, and two ledgers confirmed fundings.

## The cause

An empty node took any history that most of that history's own members held. Both passed, and it changed sides with each hello.

## The fix

It also asks that the other nodes of its own network file hold that history more than another. A node that is recovering now follows edits of that file too, which the same test had found it did not.

## Test

`TestAnEmptyNodeDoesNotReviveTheHistoryOfMachinesThatWereLost` and `TestALoneNodeThatWaitsFollowsItsNetworkFile`, in `internal/raft`.

## Cost

An empty node whose network file names no living node waits, even if the members dial it.
