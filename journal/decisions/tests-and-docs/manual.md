# What the manual leaves out

The eight pages for platforms, staff and viewers had 11,500 words. A fact stayed if a reader acts on it, can set it, or can see it from outside. The tables of commands repeated `--help`, so they became lists by the key that each needs.
Sample replies are abridged, since the OpenAPI document has every field.

These figures sized nothing that a reader buys or sets, so they moved here. They were measured earlier, on an AMD EPYC, and were not repeated.

| A gateway's CPU for one request over loopback, in µs | HTTP/1.1 | With TLS | HTTP/2 | With TLS |
|---|---|---|---|---|
| A playlist | 35 | 32 | 47 | 42 |
| A playlist, on a new connection | 74 | 366 | | |
| A segment of about 740 KiB | 283 | 821 | 1,190 | 1,351 |

- The console took 0.008 cores and 47 MiB with 6,000 live channels, by 20 s of `/proc`. It reads the network every 4 s, however many browsers are open.
- While 4 origins opened 2,400 connections a second, 800 workers that dialled at once were all linked within 0.5 s, against 0.3 s with no flood: `go test ./internal/transport -run - -bench FleetRestart -benchtime 3x`, on 3 cores.
- The player's glass-to-glass median was 3.9 to 4.7 s in its first 20 s. It did not stall, though a worker froze for 8 s and its gateway for 12 s.

## Payments and the ledger

These two pages had 5,100 words, and explained the protocol before the task. They now have 2,300. Restarts, upgrades and restores were spread over two pages, and are now one.
The protocol's detail is in [architecture](../../../docs/internals/architecture.md), [the promises](../../../docs/reference/promises.md), [tickets](../payments/tickets.md), [lodged-tickets](../payments/lodged-tickets.md), [ledger-recovery](../ledger/ledger-recovery.md) and [one-leader](../ledger/one-leader.md), and its thresholds are in the code.
These figures moved here, and were not repeated. They are from four cores of a shared AMD EPYC.

| What | Result | Command |
|---|---|---|
| Deposit issued before the first refusal, with ten model gateways and deposits of 1,000 to 1,000,000 jobs | 97.2 to 100% with all busy; 90.7 to 96.5% with nine holding books idle | `go test -v -run NineTenths ./internal/ledger/money` |
| State over a year of rounds (15.8 million), with a book each | Snapshot of 1.97 MB after a month and 1.98 MB after twelve; heap of 6.6 and 6.8 MB | `go test -v -run StaysFlat ./internal/ledger/money -year` |
| A round's work at 100 books a second, without signatures or replication | 3.3 to 4.2 ms | `go test -run - -bench Busy/419800 -benchtime 5x ./internal/ledger/money`: 420,000 books, 60,000 channels, 10,000 accounts and 8,000 workers |
| A snapshot of 76 MB | Changes wait 19 to 25 ms. Writing it takes 0.4 s beside them | The same |
| One lodging of 120 stubs (7.2 kB), without the network | 82 µs on the leader, 1.1 µs on every node, and 123 bytes of log. 12,000 jobs a second make 100 of these a second | `go test -run - -bench Lodging ./internal/ledger/money` |
| From the leader's death or pause to a gateway's next answer (three nodes on loopback, 12 times each) | Means of 453 and 431 ms; at most 549 ms | `go test -run - -bench Failover -benchtime 12x ./internal/ledger` |
| From cutting a leader off to the next one's first commit, in 20 tries | 402 ms at the median, and 507 ms at most | `go test ./internal/raft -run '^$' -bench Failover -benchtime 20x` |
| The simulator's first 2,000 seeds | All pass. They hold 72,000 crashes, 25,000 old or empty disks, 8,200 lodged wins and 5,200 held ones | `go test ./internal/raft/sim -run TestSeeds -seeds 2000 -timeout 1h` |
