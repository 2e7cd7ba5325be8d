# Could low latency do without reruns after showing?

## The problem

The brief says that nothing is published if it failed a check. On a low-latency channel, shown parts could fail a later one: an outside check counted 34 in 721 cases.
[The look back](holding-parts.md) reruns a segment that viewers already have. The proposal was to drop it, and to give a channel whole segments, or check all of its jobs, when its checks are late.
It was to be taken if every cheat that watches the playlist is still caught in 5% of the jobs that it spoils.

## The experiment

[The patch](no-reruns.patch) has each design and the test: the real scheduler on a simulated clock, with 10 channels and 24 workers for 20 minutes. Unlike the earlier table, this one has the fall back on.
Six workers spoil the last part of each job that looks unchecked. They send at once, trailing, or just past the hold, and a cell has the lowest of those three shares caught.
No cheat spoils while every job is checked, since it can tell that from the checks that it is given. In the columns for bursts it spoils only during one, which it can see in any public playlist.

| Honest workers add to a part | 50 ms | 180 ms | 500 ms | 500, for 10 s a minute | 900 ms | 900, for 10 s a minute |
|---|---|---|---|---|---|---|
| **The look back** | **5.0%** | **6.7%** | **5.5%** | **5.3%** | **5.1%** | **4.3%** |
| No rerun, and the same fall back | 5.0% | 5.2% | 3.5% | 2.0% | 0.8% | 0 |
| That, with a sample of 15% | 15.1% | 15.4% | 9.9% | 5.9% | 1.9% | 0 |
| No rerun. One late check gives every channel whole segments for a minute | 5.0% | 3.7% | 2.5% | 0.6% | 0.4% | 0 |
| No rerun. One late check has every job checked for a minute | 5.0% | 1 of 12 | 0 of 8 | 0 of 8 | 0 of 8 | 0 of 8 |

Cells rest on 3,500 to 12,500 jobs in the first two rows, on 1,300 or more in the third, and on 200 to 1,000 for bursts and most of the fourth. Those are good to about 1.5 points.

| What it costs, at 180 ms | Segments with no parts | Jobs that run again |
|---|---|---|
| The look back | 11 to 17% | 9% |
| A sample of 15% | 23 to 30% | 21% |
| Whole segments at one late check | 91% | 6% |
| Every job checked at one late check | 0 | 108% |

## The choice

The look back stays, and the manual states [the limit](what-checks-cannot-promise.md).

I expected every design to fail in the four fleets of the earlier table. The sample of 15% passed them all, and I nearly took it. But at 500 ms over half of the checks still end within the longest hold, and tripling the sample only makes up for the rest.
So I added workers at 900 ms. The scenario `withdrawn-parts` has such a fleet. There it fails too, and no rate could pass: when every check is late, a part that appears on time proves that its job has none.
Whatever the gateway does next comes after the cheat has that proof. Only a check that is drawn after the last receipt puts the bond at risk, and by then parts have been shown.

The last row leaves a cheat few jobs, but all of them free, and it doubles the bill of a merely busy fleet. One slow checker could cause that at will.

No design here would have closed the bug. A worker can sign wrong parts and then stall. Its replacement makes them again, and the two differ. To have no shown part fail, a gateway would have to check every job, or ignore that evidence.
A channel can choose the first, with `check_percent` at 100.

## What was done instead

- The second coin and its kin [end before the listing](../../bugs/checks/doubted-output-is-listed.md). A wrong whole and its last part are then never shown or recorded.
- [Caches keep low-latency video briefly](../../bugs/checks/caches-keep-withdrawn-video.md), and [gateways refuse it without the ledger](../../bugs/checks/gateways-serve-withdrawn-video.md).

A gateway that dies still loses the reruns that no referee has yet been sent. Those outputs have then failed no check, and are as unsampled ones. Filing each on the docket would cost every ledger node a write of its source.
