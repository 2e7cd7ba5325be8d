# A channel's events, usage and history passed to the next channel of its name

Code: `playlist/namesakes.go` and `webhook/labels.go`.

## How it showed

By hand, on two cells: a recorded channel of `demo` went on air after the backup. Its cell was down while the money group was restored, and `beta` took the name.

| | Before | Now |
|---|---|---|
| `broadcast.started`, `broadcast.ended`, `recording.gap` and `recording.ready` | `beta`, with its `meta` | `demo`, with no `meta` |
| Usage on `beta`'s bill | 2 s, at a price of 79 | None |
| Broadcasts in `beta`'s history | 1 | None |

The known issue named only `recording.*`. There were two more cases:

- After a plain deletion, the last events took the `meta` of a namesake in the same account. A platform keeps its own customer's id there.
- The history of broadcasts knew a channel's creation only if its name had been private or deleted. So a lost public channel's broadcasts were listed as its namesake's.

I also looked for a deleted name that passes to another account. The ledger refuses that until it has forgotten the channel, 62 days later at the least.

## The cause

A playlist group knew channels only by name. Whoever read a notice or a count asked the catalog who had that name now.

## The fix

A `Start` carries the account and the creation id of the record that admitted its sender. The group keeps them, and puts them on each notice, record of the history and archived sample of usage. Recorders and restreams send their own with each report.

- An event's `account` is its notice's. Its `meta` comes only from a record with the same account and id.
- The money group leaves out a cell's usage if that is another account's. The first broadcast of the new account drops it.
- A namesake's `Start` can outrun the word of the deletion. It then ends the old broadcast first, as that word would.

The rule that a reset drops the usage of an unknown name is gone. So an account that creates its lost channel again keeps that usage.

| Option | Outcome |
|---|---|
| Compare accounts when a cell resets its controls | Rejected. The wrong bill stands until the cell hears of the restore, and events are not helped |
| Send every channel's record to its playlist group | Rejected. It costs a commit for each idle channel, and a `Start` can still come first |
| Copy `meta` into each notice | Rejected. It may be large, a group keeps up to 16,384 notices of each family, and users are promised the newest |
| **The `Start` says whose it is** | Chosen |

## My wrong guess

I first let the early end count as the money group's order. `TestARefusedStartTakesNoUsageAway` showed that such a `Start` could then lift a suspension. The channel's control now stays as it was.

## Tests

`TestAnEventHasTheAccountAndMetaOfNoOtherChannelOfItsName`, those in `playlist/namesakes_test.go`, and the end of `TestCellsOutliveARestoreOfTheMoneyGroup`.

## What is left

Nothing may store the new fields before `upgrade finalize`, so what began earlier is still labelled by name. There are no cells on their own nodes by then.
After a restore, the `broadcast.ended` of a broadcast that the backup lacks is labelled by name too. The restored ledger has that channel.
