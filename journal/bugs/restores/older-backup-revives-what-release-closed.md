# A second restore redid what the first release had closed

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

A restore was released without a funding, a withdrawal and a deletion, since the only log at hand lacked them. The owner withdrew again. A second restore took the same backup and all logs. It deleted the channel, paid the withdrawal a second time, and listed no problem.

## The cause

A release [closes the earlier lives](second-restore-replays-old-changes.md), but only in the ledger's state, which an older backup does not have. The release did log what it had of each life. `redo` used that line only to find what was missing.

## The fix

The newest release in the logs says what there is of every life before its own. `redo` passes over the rest, and does not call it missing. The ledger keeps that line once it has redone it, so an old log that is given alone afterwards revives nothing either.

A backup can itself have changes that such a release lacked. Nothing can take those out, so `redo` lists them.

A release's line is told from the line that begins a life by its serial. A life that followed a backup of `586289e` had no first line, and now has.

## Test

`TestARestoreLacksWhatAnEarlierReleaseWentOnWithout` plays 30 seeds of work, holed logs and releases, and then requires that any backup gives the same ledger. Also `TestAReleaseClosesWhatWasNotRedone` and `TestALogFromBeforeAReleaseRevivesNothingWhenItIsRedoneAlone`. All are in `internal/ledger/money`.

## Cost

A second restore makes up for a release that came too soon only if `redo` is given `--reopen`, which it suggests. The first form of the fix had left no way back. The money snapshot and `RedoResponse` each have one more field.
