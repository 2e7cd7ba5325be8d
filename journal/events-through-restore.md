# Events through a restore

**Found by** a model-run test of a restore with a webhook.

**An id without its mark.** The restored ledger's first event lacked `@` and the restore's time, so it could have repeated an earlier id. A gateway that had run through the restore collected it before it had learnt of that.
Now a gateway sends what it has collected only after a later read of the money group, which a restored ledger refuses. It also drops its answers when a poll fails, since their numbers could name other notices after a restore.
The test is `TestAGatewayThatHasNotHeardOfARestoreSendsNothingUnderOldIDs`. It costs one read for each round of events, no events while the money group is out, and repeats after an outage.

**Still open.** A broadcast that began after the backup gets no end, and one that was on air at the backup and has since ended gets a second, `lost`. The change log has only the money group's changes, so a restored ledger knows of neither. Gateways could tell it, but only those that ran through the restore.
The cure is to log starts and ends too, which was not tried. `TestABroadcastThatBeganAfterTheBackupGetsItsEnd` is marked as failing. After a restore, a service should ask for `channels?state=live`.
