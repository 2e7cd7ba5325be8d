# Lists, `status` and the idle leader paid for every account

**Found by** an outside test, with 101,000 accounts and as many channels in two cells.

**How it showed.** A page of live channels took 5 s, and so did `status`. `channel usage` and `channel move --from` exited 3, and blamed the ledger. The idle leader used half a core.

## Causes and fixes

| Cause | Fix |
|---|---|
| Each page collected and sorted all names, so a whole list took time by the square of their number | B-trees of the accounts' names, the channels' names, and each account's. A page walks from its cursor |
| The client found live channels by reading every record, with its activity | Each cell names its live channels, and the ledger lists only those. A list by viewers is the live ones that have any, and then the rest by name |
| `status` fetched each channel's whole record, with its certificates, and each account twice | `Sync` can send outlines, beside the `Inspect` and not before it. Idle channels skip the search for conditions |
| Each exchange of standby money looked at every account, twice a second for each cell, under the lock | A change of a deposit, cap, channel or standby marks its account, and a plan looks only at those. A new leader looks at all once |
| One `--timeout` covered all of a command's calls | The three commands whose calls grow with the channels give it to each call |
| A list by viewers gave every channel the addresses of all cells | Both lists now build their pages in one place |

## Figures

100,000 funded accounts with a channel each, two cells, and two channels on air. Three calls each, on a busy machine, but for `status`, which had four quiet cores.

| | Before | After |
|---|---|---|
| The leader at rest, cores | 0.53 | 0.10 |
| 100 channels by name | 170 to 400 ms | 10 to 40 |
| A page of live channels | 4.8 to 6.0 s | 10 to 20 ms |
| A page by viewers | 3.7 to 4.2 s | 10 to 20 ms |
| 100 accounts | 160 to 240 ms | 10 |
| `status` | 4.4 to 5.1 s when busy. The old command against the new ledger took 1.9 to 2.3 s on quiet cores | 0.70 to 0.87 s |
| `channel usage` | 15 s, or a timeout | 3.6 to 4.9 s |
| `channel list --json`, of all | 5.6 to 8.3 s | 5.8 to 6.7 s, which I did not trace |
| `channel move --from`, 6,000 channels | Exit 3 | Done, in 21 s |

[A patch](lists-and-standby-money-grow-with-every-account.patch) has the script. It needs the rig of the outside test.

## Options that lost

- **For standby money, a sweep of a few thousand accounts at each exchange.** It needs no marks, so none can be forgotten. But an account that is running dry waits for its release, which would take 25 s at this size and four minutes at the limit.
- **Marking the new request fields with their version.** I did that first. An older node then refuses the request, so the new `status` would have failed during an upgrade. These fields only let a node answer with less, so it may ignore them.

**Not mended.** A list of suspended channels still reads them all, in linear time. `Inspect` copies every account under the money group's lock, which holds up its changes, but no playlist, for about 90 ms at this size.

**Tests.** `TestAPlanOfStandbyMoneyMissesNoAccountThatHasChanged` compares the plan with that of a machine that looks at all, after each random command. `TestAListOfSomeChannelsShowsAnOwnerOnlyItsOwn` and `TestEachOfManyCallsHasTheWholeTimeout` cover the rest, with the real processes of `TestViewersAreCountedBehindTheCacheAndAtGateways`.
