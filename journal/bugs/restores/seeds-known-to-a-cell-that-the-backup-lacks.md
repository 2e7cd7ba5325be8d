# After a restore, workers knew the draws of a cut-off cell's tickets

Seed 46009 of the cells' simulation found it. A restore draws many rounds at once. A gateway that has not heard of it goes on issuing tickets for those rounds, for up to 330 s, and a worker that knows their seeds takes only winners.

The seeds were hidden until each cell had reset its standby money. But that went by the cells that had a standby record, and the backup was older than this cell's first call. Making a record for each known cell would still miss a backup that is older than the cell.

Workers are now told no seed from the restore on, until 330 s of rounds have passed, whatever any cell says. Gateways and staff, who are trusted, get them as before.
So after any restore a worker learns up to 330 s late which of its tickets won. The ledger pays registered winners by itself, and a claim has a day. A backup from before `finalize` to version 9 keeps the old rule.

`TestARestoreHidesItsSeedsForACellThatTheBackupHasNotHeardFrom` shows it, also with a backup that has no cell.
