# The outside check of this release

## The method

A checker that shares no code with the lab recorded what real clients and workers sent and got back, with a network namespace for each node. It was written apart from the product, from the manual's promises.
It plays 31 stories of up to 48 channels in ten minutes on 24 cores. Ledger nodes, gateways, referees, workers, ingest processes and recorders are each killed, paused, cut off, restarted and upgraded.
Its judges are never told of faults. A last step counts a broken case apart if the manual's words cover that very case.

It does not cover scale, power loss, wrong clocks, S3, HTTPS, caches or browsers.

## Results

| Promise | `d679ae16` | `b3e23e4b` | Counted apart in the second |
|---|---|---|---|
| One order, and a gap at 6 s | **51 late gaps, one wrong refusal, and 17 old reads** | **8 late gaps, and 24 old reads** | 767 cases, such as gaps that were late with no quorum, and positions used again after a restore |
| Only checked and bound output | Held | Held in 1,090,710 cases | None |
| No ticket twice, no lost win, no overspending | Held, with 4 reads that showed the fund's advance | Held in 792,528 | None |
| A cheat gets nothing after 10 s | Held | Held in 1,885 | 17, which are late only if counted from the check, and not from the referee's finding |

Networks that `19020d4`, `586289e`, `21d8135` and `0855db6f` wrote were upgraded by the changelog, the last after a restore. Each kept every balance, ban, channel and position. The steps for systemd and nginx were not run.

- **The first run's late gaps** were uploads at a gateway that had its peers but no ledger. It now [passes them on](../../bugs/uploads/uploads-after-an-outage.md).
- **The second's** were at a gateway that had the ledger but no peers, and came up to 12 s after ingest. It keeps a refused file, and gives it a position only once it recovers. In one story, files that had been refused for lack of funds became gaps then too.
  It could report them to the playlist group itself. That was not tried.
- **The old reads** got the lost ledger's playlist within about 1.5 s of a restore that took one second. The cause was not traced.
- In the second run one task reached its worker 0.6 s after its position was shown. In both, two channels' prices were one ticket over the judge's, which guesses a price that it did not see.

## Changes to the judges

They were changed between the two runs, and the first record was judged again. The old reads had been counted as about 6,400 cases against the first promise and 20 against the second, and now have one rule.
The excuse for a lost quorum took in four more cases. Four of 54 faults that were planted in records had been missed, so two rules were tightened, and one plant was aimed anew.
The second run caught all 54, and all 18 that were planted in running systems.
