# After a redo, an operator's statement calls its prizes luck

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of the operator's tools.

## How it showed

A statement had every prize since the backup, and none of the work: 420 issued and 825 of luck became 0 and 1,245.

## The cause

Gateways' tallies move no money, and were not logged.

## The fix

Once a minute, the ledger logs the day's sum for each operator whose tally has grown. A redo keeps the larger of that and its own.

| Option | Verdict |
|---|---|
| Log each report | Several lines a second for each gateway |
| Log what each minute gained | A backup from inside that minute has part of it, which would count twice |
| Put the tally in each prize's line | No new state, but a small operator loses all since its last win, which is just the unlucky part |

## Test

`TestAStatementKeepsItsWorkThroughARestore` restores each of five backups, over two days and many lives. Its first form, which was marked as failing, restored at the moment of the report. It now lets a minute pass.

## Cost

By the size of a line, about 0.5 MB of log a day for each busy operator. The last minute's work is still lost, like the tickets for it, whose books had not been drawn.
If staff release a ledger with lines missing, and later restore an older backup, that day shows the larger of the two lives' work and not their sum.
