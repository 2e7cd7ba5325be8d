# The console showed a dead cell as live, and its alerts ignored cells

An outside test in a browser found these.

| With | It showed | Cause |
|---|---|---|
| Every process of a cell killed | Its channels were green and counted as live, and its recorders left their table | The reader kept each cell's last playlists, and only cell 0's failure marked anything as old |
| Every ledger node killed | "No channel plays" for 5 s, while both cells listed. Then no dead node was named | Standby was known only from gateways whose lease had lapsed, and its alert had one fixed advice |
| A gateway or a cell's workers dead | "Use the other 5", counting another cell's. Bonded workers counted as up | Alerts counted over the whole network |
| All of a cell's nodes cut from the ledger's | No alert | Nothing reported the cell's failing reads |
| Any outage | `dial tcp …` on cards, and "no ledger node answered" for a cell | The client's error was one string |

A channel is now unknown unless its own cell has just answered, which is the rule of `channel show`. Each alert about gateways or workers is made for one cell, by the code that a network of one cell uses, so the cells' own copies of those alerts are gone.
When no ledger node knows of a leader, the leased gateways of a cell that answers count as on standby at once. A cell's leader says for how long its reads have failed.

Suspended channels are no longer said to lose video, nodes can be searched by state, and the keyboard's focus stays on the page after signing in.

With the ledger dead too, my first fix said that a silent cell "has no channel", since only the cells that answer list theirs. A second outside test found that.

A `status` that starts after a cell has died has never heard its recorders, so it lists none of them. In the first 5 s of an outage, the time left on standby is up to 5 s too long.

Tests: `TestTheConsoleStatusAndChannelShowAgreeOnADeadCellAndADeadLedger`, in a browser, and those in `internal/admin/status/fleet_test.go`. It costs no call.
