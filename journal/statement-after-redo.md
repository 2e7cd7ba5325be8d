# After a redo, an operator's statement calls its prizes luck

Found by a model-run test of the operator's tools. It is still open.

## How it showed

A statement had every prize since the backup, and none of the work: 420 issued and 825 of luck became 0 and 1,245.

## The cause

Gateways' tallies move no money, and are not logged.

## The fix

None yet. To log each report would add several lines a second for each gateway. A line for each operator and hour would do, but needs a rule for adding the parts of one day from several lives.

## Test

`TestAStatementKeepsItsWorkThroughARestore`, in `internal/ledger/money`, is marked as failing.

## Cost

None.
