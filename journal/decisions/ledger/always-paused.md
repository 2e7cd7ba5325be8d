# A restored ledger always starts paused

## The problem

`ledger restore` wrote into its backup whether the replay had been whole, and a whole one started with channels on air. That was believed at any age. After a second loss, staff loaded last time's `restored.backup`, and a stream key that had been replaced since went on air.

Three fixes followed: [a note beside the file](../../bugs/restores/restored-backup-loaded-again.md), two more beside the node's folder and in its archive, and [a call from the leader to every member](../../bugs/restores/second-load-on-new-machines.md). New machines have none of these, and new machines are why one restores. Stale copies of all archives looked whole too.
Each fix guessed what only staff know: whether this is the newest state.

The journal had said that nothing better could be done, because the `release` that ends a pause also frees withdrawals. But that is only so if one command does both.

## The decision

The entry that `ledger create --from-backup` adds to the log now always pauses. `ledger resume` ends the pause, shows the backup's date, and frees no money. `ledger release` does what it did, so scripts that end with it still work.

| | Before | After |
|---|---|---|
| Files that remember a load | 4 on each machine | 0 |
| Calls before the first draw | One to each member, up to 3 s each | 0 |
| Functions in `restored.go` that guess | 6, in 74 lines | 0 |
| Commands until channels are back | 0 after a whole restore, else `release` | `resume` |
| Going on air after a restore past a hole | Also freed withdrawals | Frees nothing |

## Options

| Option | Judgement |
|---|---|
| Let `restore` write a paused backup | Not enough by itself: the last release's `restored.backup` files are still on the machines. It does so too, since that keeps the backup's date |
| Let the leader propose the pause before its first draw | It works, and was half built already. But a leader of the last release would skip it |
| Put the pause in the entry that `ledger create` adds | Chosen. It is a command that version 6 already has, so no rule changes and old logs replay as before. Nodes that were created by different releases get different histories, and say so |
| Refuse to resume a backup that is over a day old | Not built. It is one more guess, and a late first restore would meet it |

## Cost

Senders stay off the air until somebody runs the command. It can be run as soon as the nodes are started, since it retries.
`resume` is a command of version 8. Before `finalize` it is refused, and staff must finalize or release. Two commands of version 7 could imitate it, a release and then a restore, but a draw between them would unlock withdrawals.

## A branch that was abandoned no longer finalizes in silence

A restore [raises the ledger](../../bugs/restores/hole-undoes-finalize.md) to the version of the left-out decisions. `finalize` is itself a decision. So staff who finalized, regretted it and went back to a backup were finalized again by their next restore, with no word.
Now only a decision that may be carried over raises the version, and `restore` says so, in its text and as `finalized_to`.

## Tests

`TestEveryLoadOnNewMachinesStartsPaused` replaces the marked test and the three tests of notes. `TestResumingShowsTheBackupsDateSellsBooksAndFreesNoMoney`, `TestABackupThatTheLastReleaseRestoredStartsPaused` and `TestAnAbandonedBranchFinalizesOnlyForWhatIsCarriedOverAndThatIsSaid` are new.
