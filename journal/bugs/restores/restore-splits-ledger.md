# A node that missed a restore joined it, and the ledger split

Found by a model-run test of staff's procedures.

## How it showed

Four of five nodes were restored from a backup, while the fifth was off. It came back on its old folder, and all five said `serving`. A confirmed funding was there or not, by which node led.
A restore on one node of three took the whole ledger back to the backup.

## The cause

Raft takes two entries of one term and index for equal. A restore goes on from the backup's term and index, as the old ledger had, and nothing said which of the two a folder belonged to.

## The fix

A history has a name, which is in the folder and in every packet. Nodes of different histories tell each other nothing else.

The name could not come from the command, since each node runs `ledger create` alone. A hash of the backup is the same for two restores of it, and an id that staff type would have broken the documented commands.
The first commit cannot carry it either: by then the nodes have compared logs and voted. So each folder gets a random token, and the name is the tokens of a majority of the first members.
Any two majorities of one restore share a token, and those of two restores share none. A hash of the backup and the members keeps nodes apart that were given different files.

A node without entries takes a name only from a majority of the members that hold any. That keeps two documented repairs working: an empty folder, and `ledger create` on two folders of three.

Three things went wrong on the way:

- A new node that had taken the name, but no entry yet, counted as a second lost disk. With one real loss the cluster then waited for ever. The simulator found it. Such a folder is now marked as a newcomer's.
- One of two members that lost its disk before they had met left the other without a majority of tokens, in 2 of 10,000 seeds. One empty folder no longer counts.
- A new node whose network file named one member of two never heard a majority. The simulator links all nodes, so only the real programs showed it. A node without a name now dials the members that its peers name.

## What is left

Folders of earlier releases all have one name, so a restore that such a release made is not told apart. And two restores of one backup can share a token, if a folder lent it to the first, stopped before it heard the name,
and was left in place for the second. A second node would have to miss that restore too. A new token at each start would close this, but a restart during a first start could then leave two names.

## Tests

`internal/raft/history_test.go`: a node that missed a restore, a restore on one node, two restores of one backup, different backups, and an empty node beside an old one.
`TestScriptANewMemberIsNotASecondLostDisk` in `internal/raft/sim`.

## Cost

The protocol between ledger nodes is `tombola-replica/3`, so all are upgraded together, as before. A packet is up to 54 bytes longer. Three nodes of which one holds another history wait for staff.
