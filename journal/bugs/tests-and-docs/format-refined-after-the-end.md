# A broadcast's format was refined after a test had noted it

`TestYesterdaysBroadcastsOutlastEveryLedgerNodesDisk` failed once in CI, and in 3 runs of 9 on two crowded cores.

It ends a broadcast as soon as that has a format, notes the history, empties each ledger node's disk in turn, and requires the same history.
Gateways report formats every 3 s. If a second segment came between that report and the end, the next report refined the bitrate and the keyframe interval, after the test had noted them.

Nothing was lost, and the manual says that the list is a few seconds behind. The test now lets those two averages be refined, and requires all else to be the same.
