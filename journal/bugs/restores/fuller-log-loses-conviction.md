# A redo with a fuller log cannot bring back an overturned conviction

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's random test of restores with holed logs. It was not shown on separate processes. **Open.**

## How it showed

A worker was convicted, cleared and convicted again. The first `redo` was given `--skip-missing` and a log with only the second conviction. A `redo` with all logs then listed the first conviction and its overturn as refused, and the ledger never had them. A prize that was held for a conviction which is no longer the worker's is refused likewise.

If staff release that ledger, and later restore a backup that has those lines, `redo` lists them as `Forked`. For that reason `TestRestoresAndRedosLoseNothingAndPayNothingTwice` fails at 5 of its first 600 seeds: 101, 103, 159, 215 and 501. It plays 60 by default.

## The cause

`redoConvict` makes a conviction by the usual rule, which refuses a worker that is banned. A worker has one hold, so an earlier conviction has nowhere to go while a later one stands.

## Why it is open

The cure is to file a late conviction as a record alone, and to have its overturn, forfeit and held prizes settle without the worker's hold. That touches every rule that moves a bond, and there was no time to test it. No code was written.
Staff avoid it by giving the first `redo` all logs, or by restoring again when another turns up.

## Test

`TestAFullerLogBringsBackAnOverturnedConviction`, in `internal/ledger/money`, is marked as failing.
