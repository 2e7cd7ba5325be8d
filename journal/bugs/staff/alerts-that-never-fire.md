# Four alerts could miss their trouble

**Found by** making each shipped alert's trouble on real processes, under a real Prometheus with the rules' own waits. A tester found the last row.

| Alert | What happened | Fix | Test |
|---|---|---|---|
| `TombolaNearCapacity` | A gateway refused broadcasts for minutes, and the alert's wait of 15 minutes kept starting again. Demand swung between 0.64 and 2.5 times capacity, as channels were sent away and came back | It takes the worst of the last two minutes | `TestABriefDipDoesNotRestartTheWaitOfAnAlertOnCapacity` |
| `TombolaIngestNearlyFull` | The same. Memory in use rises and falls with each segment | The same | The same |
| `TombolaBackupOld` | The age counted from the node's start. So a node that could write no backups, and restarted within two hours, never showed it. `tombola status` reads the same age | It counts from the date of the newest backup in the archive | `TestARestartDoesNotMakeTheLastBackupLookNew` |
| `TombolaPlaylistGaps` | Only the leader that made a gap knew of it, and its restart silenced the alert | Every node notes a gap as it applies it, by the date of its batch | `TestANodeThatOnlyAppliesOrReplaysAGapKnowsItsAge` |

Tests on made-up series could not have found the first two, since those series were steady.

**Cost.** A peak that comes every two minutes now counts as lasting. A node that starts after hours away shows an old backup until it has written one, which it does at once.
