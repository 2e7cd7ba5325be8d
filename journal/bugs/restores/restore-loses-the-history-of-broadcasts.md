# A restore lost the history of broadcasts

**Found by** a reading, and listed as a limit. The history is in a file beside the log, which no archive had.

**Fix.** From version 9, each node writes one encrypted copy of the file to its archive every 50 minutes, and its entries have the news since. `ledger restore` merges those of all archives and all branches, and `ledger create` unpacks them.
A node replaces its copy only once it has its peers' records and withdrawals are not held. Otherwise one that was restored from too little would erase the last copy.

| Option | Why not |
|---|---|
| Put it in each hourly backup | 160 MB at 6,000 channels, in each of 24 backups |
| One exhibit for each page, as for disputes | Their loop would stand still for seconds each hour, and a dispute must be archived within one |

**Cost.** By the file's size, about 160 MB more in an archive and in a restored backup, and 5 GB more written a day. `ledger restore` reads its entries once more. A file from `ledger backup` still has no history.
A broadcast that was on air at the loss shows so until its channel's next, or for 45 minutes.

**Test.** `TestARestoreKeepsTheHistoryOfBroadcasts`.
