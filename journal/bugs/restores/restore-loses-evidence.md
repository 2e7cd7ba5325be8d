# A restore lost open disputes and convictions' evidence

**Found by** a reading. It had a marked test. After a restore, staff could not replay a conviction whose bond was held, a cheat with an open dispute went free, and bytes that had failed a check were no longer barred.

**Cause.** These are files beside the log, and the archive had only the log. The manual said to copy them from the old folder, which a restore is usually for the loss of.

**Fix.** Each second, a node brings its archive's *exhibits* up to date: one encrypted file for each dispute and each part of the evidence. A referee's deposit waits up to 2 s for that, since the referee then deletes its own copy.
`ledger restore` takes the latest ruling on each dispute from all archives, and packs those with the backup. `ledger create` unpacks them.

A node removes an exhibit only while it is serving and withdrawals are not held. Otherwise one that restarts with an empty folder, or is restored from too little, would erase the last copies.

| Option | Why not |
|---|---|
| Referees keep evidence for the week, and deposit it again | They do not have open disputes, or know when a hold ends |
| Put them in each hourly backup | Up to 2 GiB in each of 24 backups, and an hour is still lost |
| A restored node reads its own archive | Its machine may be gone |

**Tests.** `TestARestoreKeepsTheEvidenceOfAHeldBond` has lost its mark. `TestARestoreKeepsOpenDisputesAndReopensNone` has one archive that is damaged, and one that still has the open copy of a dispute that was ruled on.

**Cost.** Up to 2 GiB more in the archive, and in the restored backup and the memory of both commands. Evidence that lasts over a second is written twice.
Nothing is archived until the upgrade is final. A file from `ledger backup` has no exhibits, and the last second's disputes can be lost.
