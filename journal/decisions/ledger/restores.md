# A restore must not pay twice

Replaced by [restore-by-replay](restore-by-replay.md).

This is the first design. [Its successor](../../bugs/restores/redo-forgets.md) logs prizes, bonds and convictions too, and keeps a shortfall as a debt.

## The problem

A backup is for the loss of more than one ledger disk. After a restore, an owner could repeat a withdrawal that had been paid out, because
the ledger had forgotten both the withdrawal and its id. Revoked keys and old stream keys worked again. The guide said "revoke those keys again",
and nothing said which. A withdrawal that was waiting in the backup also unlocked a second time.

## Options

| Option | Verdict |
|---|---|
| Only write each transfer to the process's log | Staff would redo dozens of lines by hand, and cannot redo a withdrawal at all, since it takes the owner's key |
| Keep the record in the ledger | It is lost with the ledger |
| Have the caller keep it | An operator withdraws with its own key, from its own machine |
| A file on every node, written as commands are applied, and a command that replays it | Chosen |
| Accept withdrawals during the hold, and only delay them | The new withdrawal takes the money that the redone one needs. They are refused instead |

## What took thought

**Each node restores by itself**, from the same file, so the marker that follows the backup's last command must be the same bytes everywhere. It can hold no time
and no random number. But two restores of one backup must differ, or webhook ids repeat. The first design had a second command for the first leader to propose.
The next draw does as well: every command now carries the leader's clock, and the ledger answers "try again" between the marker and that draw.

**Syncing the file.** A sync for each line would put the disk in the way of the money group's commands. Until a snapshot, the Raft log has the change, and a
node that restarts applies it again. So the file is synced just before a snapshot is written, and a serial number drops the repeats.

**Redone changes are not logged again.** The first design logged them. A second restore from the same backup would then replay both copies of a payout, and
the second would end the wait of a different withdrawal.

**A gap stops the redo.** At first it was a warning. Redo a log that lacks an old change of a stream key but has a newer one, and then a fuller log: the old key wins.

**A withdrawal can be short.** Wins after the backup are lost, so an operator may have withdrawn more than its restored balance. The ledger takes what is there, and says by how much it fell short.

## Limits

A node that catches up by snapshot misses lines, which the others have. If every node's disk is gone and `ledger.change_log` was left at its default, only the process logs remain.
Convictions after the backup are lost, so such a cheat is back until it is caught again.
