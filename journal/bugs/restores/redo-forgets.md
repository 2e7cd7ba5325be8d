# A redo that forgets nothing

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Model-run tests of restores found nine bugs with one cause. [The first design](../../decisions/ledger/restores.md) logged some requests, asked the restored ledger to grant them again, and kept no record of what it had done.
This page has the design that replaced it. Each bug has its own page:
[a bond](bond-paid-twice.md) and [a win](win-paid-twice.md) paid twice, [a second restore](second-restore-replays-old-changes.md), [a repeated redo](redo-repeat-deletes-channel.md),
[an upgrade tried twice](rollback-silences-change-log.md), [lost settings](restore-reverts-engines-and-caps.md), [lost bans](restore-forgets-bans.md),
[a hold that ran out](restore-forfeits-overturned-bond.md) and [a hidden shortfall](redo-hides-short.md).

## The design

| Part | What it does |
|---|---|
| Effects are logged | Each prize, returned or held book, join, retirement, returned bond, conviction and forfeit. Settings are logged by comparing a record before and after a command, so a new one needs no code |
| The ledger is paused | Until `release` it sells and settles no book, takes no join and ends no hold. Rounds go on, and what fell due happens at the release |
| Lives have names | A founding, the upgrade to format 5 and each restore begin a life, named by its date. Each line has that name and the network's |
| Progress is state | The ledger keeps the last serial and the gaps of each life. A release closes all earlier lives |
| The newest setting wins | While paused, each field carries the stamp of the change that set it |
| A shortfall is a debt | It is collected after every command, so no way for money to arrive can be missed |
| The log must be written | Staff, owners and operators get their answer after a sync. A node that cannot write it stops before its next snapshot, so the ledger's own log gives the lines again |

## What was tried or weighed

**Debts alone** were the first suggestion. They stop the operator from being paid twice, but the account gets back the prizes that the operator has withdrawn, and withdraws them too.

**Replaying every command** would be exact, but the log would hold the secret seeds and every lodged stub, and the restored ledger could take no command before the redo.

**Stopping the rounds** during the pause is less code than deferring what falls due. But `status` and `ledger members` tell a live ledger by its round, and absent gateways are found by it.

**Selling books during the pause** keeps channels on air. It also spends deposits that were withdrawn before the restore, and the workers then withdraw that money again. The guide already started the other nodes last.

**Marking a refused change as done** was suggested, to stop it from striking a later channel. Then a fuller log could never make it, and a second run would not list it. Stamps make the retry harmless instead.

## What the seeded test found in the new design

`TestRestoresAndRedosLoseNothingAndPayNothingTwice` mixes work, payouts, convictions, backups, restores of any earlier backup, changes during the pause, nodes whose logs have gaps, and redos that are cut short or repeated.
After each full redo the ledger must equal the one that was lost. At the end everybody withdraws everything, and what left or was burnt must equal what came in. It runs 60 seeds; 5,000 pass with `-sagas 5000`.

The first version failed 35 of 100 seeds. Most were an empty `settings` message that the redo made up. The others:

- A join that a fuller log brought late topped up a bond that had since been returned. A bond is now set, under a stamp, and a conviction says what it was.
- A forfeit and a held prize named only their worker, and could strike another of its convictions. They name the conviction.
- A held book could be voided, since its draw lay ahead of the restored round.
- A forfeit that came late left its books in escrow, and their account in debt for a week.

One fault was found by thought. A book that is open in a late backup is unknown to a life that began from an earlier one, and that life may spend its money. So the release takes back a debtor's open books.

## Limits

- Tickets of books that were bought after the backup and not yet settled are lost. To log them would be to log the winners in advance.
- If lines are lost for good, or are from before format 5, a debt can stay. That much has then left twice, until it is collected.
- When a fuller log follows `--skip-missing`, one worker's convictions can come out of order, and the earlier is listed as refused. The test requires only that money adds up and that settings match.
- Staff who overturn during the pause a conviction that was forfeited before the restore get their way. The forfeit is listed as refused, and an account that withdrew its refund owes it.
- A redo by format 4 left no record of its progress. If such a ledger is upgraded or backed up before its release, all its earlier lives stay open.

## Cost

No channel broadcasts between a restore and its release. The log grows by about 300 bytes for each book, and nothing trims it. A node stops when that disk is full, of which `status` warns.
A change by staff, an owner or an operator, and a worker's own claim, waits for one more sync; that was not measured. The money format is 5. `Redo` takes up to 200 changes, and refuses an earlier release's command.
