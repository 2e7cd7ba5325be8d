# A full ledger's recovery from an outage

**Mended in a model, and only in part on real processes.** Eight changes were built first, and real runs could not judge them. [A model](#a-second-attempt-with-a-model) then chose four that are in the product. This follows [a ledger for a hundred gateways](many-gateways.md).

## The problem

In `many-gateways-squeezed`, every segment should be whole 10 s after the squeeze. Unchanged builds have taken from about 10 s to over 30 s, on different hosts.
Its ledger uses 85 to 96% of one core in calm. At 96% it made 246 gaps with no squeeze at all. With two cores and no squeeze it used 1.37, and lost nothing.

## A smaller copy

36 gateways, 500 channels, 72 workers of which 4 cheat, and 24 viewers, on seven cores. Five ledger nodes get about 0.35 of an eighth: a loop at nice -19 asks for 88% of each 3.7 ms there.
They use 0.30 to 0.36 in calm. Fifty busy loops squeeze them for 15 s. Other work kept the machine busy, and the median wait in calm ran from 130 to 870 ms. **One run says little.**

Two earlier copies misled. With 15 plain loops on the core, each node is held to the same share, so the leader starves while followers idle. One such run, with six of the changes below, broke P10 8 times. With 24 gateways most of the ledger's cost is small batches, which grow when it is short, and it recovered in 3 to 5 s.

## Where the time goes

One unchanged run, in ms of CPU a second over all five nodes:

| | Calm | The 12 s after the squeeze |
|---|---|---|
| Raft and its disk | 63 | 55 |
| Gateways' calls, without their methods | 47 | 47 |
| Playlist links | 43 | 55 |
| Applying playlist commands | 32 | 29 |
| Evidence and disputes | 7 | 25 |
| HTTP/2 and Connect | 8 | 25 |
| TLS handshakes | 1 | 15 |
| All | 285 | 334 |
| The busiest node | 118 | 87 |

The guess had been that overdue segments' commands fill the ledger. They do not: applying costs no more than in calm. The followers' work grows, and the leader gets less of the shared core just when it needs more.
In the 20 s after the squeeze, five runs had 24,000 to 29,000 commands, against 15,000 in calm. Of those, 7,000 to 12,000 were notes and about 3,200 skips. There were 4,000 to 13,000 new watches, against about 800.

Three loops feed themselves:

- **Giving up.** A gateway with no answer for 2.5 s drops its playlists. The next heartbeat ends that outage, and it sends all its notes and watches again. In one run that went on for 16 s with no election, and watches took 17% of the leader.
- **Elections.** A leader that is working through a burst is silent for 400 ms, and is deposed. The next gets 2,500 to 5,000 watches at once.
- **The backlog's pace.** Segments start oldest first, with as little as 800 ms left, and a slow ledger needs 2 to 3 s for one. Each further second of silence starts that pace again from 5.2 s behind.

## What was built

| | Change | By itself, in counts |
|---|---|---|
| Patience | Followers wait up to 1.5 s longer for a leader that is full and has been late | No run with it changed leader later than 2 s into the recovery. Most without it did not either |
| Probe | Only an answer ends an outage, and not a heartbeat | 4,900 watches, which is within the range without it |
| Fresh | No segment waits in the backlog past the time that eight answers would take | See below |
| Progress | A second outage keeps the backlog's progress | See below |
| Expiry | A listing lasts twice the last answer's time, up to 1.2 s | 169 stale listings, against 152 to 1,416 |
| Skips | A gateway sends each `Skip` once | None: 3,186. The overdue position moves on with each segment |
| Notes | Overdue notes go one at a time until answers are quick | It spreads them out, and saves none. A hundred gateways still send 400 at once |
| Opens | No `Open` for a segment that ends a few ms early | **A third of all commands in calm:** 719 in 2 s against 1,055. But read indexes rose from 508 to 944, and CPU fell by only 4 to 8% |

Nine in ten segments end a few ms before their nominal end, so a lease almost never saves its `Open`. To allow for that would let a gap be up to 100 ms late.

Segments that were incomplete though they ended after the squeeze, in the smaller copy:

| Changes | Incomplete, in each run | The last, in s after the squeeze | Broken promises |
|---|---|---|---|
| None | 621, 880, 1,060, 659, 1,165, 111, 785, 741, 683 | 11 to 21; median 17 | |
| Patience | 573 | 15 | |
| Probe | 1,153 | 17 | |
| Fresh | 2,637 | 19 | |
| Progress | 1,047 | 17 | P10, 24 times |
| Expiry and skips | 3,619 | 21 | |
| All but patience | 1,868 | 19 | P10, twice |
| All but patience, fresh and notes | 916 | 19 | |
| All but fresh and notes | 892 | 21 | |
| The same, less opens | 1,160 | 17 | |
| All but notes | 202 | 11 | |
| Patience, probe and fresh | 258 | 13 | P7, twice |
| Those, with progress, expiry and skips | 235, 135, 163, 833 | 17, 7, 15, 17 | |
| The same, less skips | 550, 85, 451, 458 | 19, 7, 11, 21 | P7, twice in the last |

A run ends 21 s after the squeeze. Notes and opens were not run alone.

At full size, on 32 cores, each pair in turn on one host:

| Changes | Gaps | Incomplete from 10 s after | Unchanged |
|---|---|---|---|
| All but patience and probe | 21,971 | 929 | 23,193 and 2,207 |
| All but notes and opens | 26,582 | **5,299** | 17,864 and **14**, with P10 broken 9 times |

The first of those builds also broke P9, 9 times with no squeeze, and 229 times on a host that took much of its CPU. There it never recovered.

## Why none was kept then

No change showed a gain alone. The best set about halved the loss in the smaller copy (medians of 343 and 741), but still missed 10 s in six of eight runs, and was far worse in its one pair at full size.
P7 also broke in two runs with patience and probe, and in none of nine without changes: cheats that were found 2 s into the squeeze were not banned 14 s later. That was not traced. Nor was P10, where a rendition was bought twice.

I took the first three runs of that set for proof. The next pair was 833 against 111.

[The best set](recovery-from-overload.patch) has its tests. [All eight](recovery-from-overload.all-eight.patch) is the earlier whole.

## A second attempt, with a model

`TestABusyLedgerIsWholeSoonAfterAnOutage` runs the real playlist server, machines, links, notes and backlog on a simulated clock, with 200 channels on 2 to 12 gateways. One CPU pays for each command and each byte, and is sized to be 85% busy in calm.
It stops, or has a thirtieth of its speed, for 3 to 20 s. The pipeline's calls are copied by hand. It has no Raft, workers or cheats, and a batch saves nothing.

It failed first. Unchanged code missed 10 s in 8 of 8 seeds at 85%, and lost nine in ten segments until the run's end. At 60% it missed in one, and at 30% it lost nothing.

| | Change |
|---|---|
| Expiry | An offer lives for twice the last answer's time |
| Progress | As above |
| Copies | A gateway keeps its playlists through an outage |
| Probe | A leader that is heard keeps its watches, and only its answer ends an outage |
| Opens | As above, but only while answers are slow |
| Live first | While answers are slow, live segments pass the backlog, which waits |

| Changes | Seeds that miss 10 s | Mean lost after the outage, of about 2,200 | The last loss, s |
|---|---|---|---|
| None | 8 of 8 | 1,985 | 22 |
| The first five | 0 of 8 | 18 | 4.1 |
| Those, less expiry | **12 of 12** | 2,020 | 22 |
| Less progress | 2 of 12 | 25 | 16.5 |
| Less copies | 0 of 12 | 107 | 4.5 |
| Less probe | 0 of 12 | 25 | 3.1 |
| Less opens | 0 of 12 | 27 | 3.3 |
| Less copies and probe | 0 of 12 | 208 | 7.8 |
| All six | 0 of 8 | 106 | 1.9 |
| **The first four, with copies kept for 10 s** | **0 of 100 fresh ones** | 90 | 9.5 |

So the loop that matters is that of stale offers, which real runs had ranked worst of all. Opens gain nothing, and would let a gap be late.
A copy is dropped after 10 s unread, as ever, since a deleted channel's name can be used again after 15 s with its revisions begun anew. It is also dropped if the ledger names no restore epoch, or its term has fallen.

The plan had been a window of commands in flight that halves while answers are slow. I did not build it. It would throttle a ledger whose disk or distance is slow, and shrink the batches of one that is full.
The plan also held that no pace could meet 10 s, since the backlog takes 29 s to clear. But a segment that is late is still whole.

### On real processes

The smaller copy again, on seven cores of a busy machine, with a squeeze of 14 s. A ledger uses all that it is given, so "85% busy" is a guess: with 0.40 of a core it was near its limit in calm, and 0.45 is a tenth more.
About 3,400 of the 12,000 segments are lost to the squeeze itself. A star marks a run that was seconds behind before the squeeze.

| The ledger's cores | Build | Incomplete | Of those, from 10 s after |
|---|---|---|---|
| 0.55 | Before | 3,449 | 0 |
| 0.45 | Before | 4,833; 5,580* | 443; 143* |
| 0.45 | After | 4,414; 3,759; 3,914 | 90; 207; 139 |
| 0.40 | Before | 4,527; 5,600* | 126; 255* |
| 0.40 | After | 3,746; 3,954; 4,905 | 0; 17; 288 |
| 0.40 | After, with [live first](recovery-from-overload.live-first.patch) | 5,336; 4,950 | 429; 61 |

Fewer segments are probably lost, but **five of six runs still miss 10 s**, mostly by renditions and not by gaps. Their audits were clean. Both runs with live first broke P10, and one unchanged run broke P7 and P9 during the squeeze. Those were not traced.
In the one run whose logs I read, leaders changed for 7 s after the squeeze, and again at 14 s and 21 s. The model has no elections.

With no cheats, and all five nodes paused for 14 s in place of the squeeze, on 0.45 of a core:

| Build | Incomplete, of 10,500 | Of those, from 10 s after | The last gap, s after |
|---|---|---|---|
| Before | 5,740*; 3,404; 5,386 | 429*; 0; 182 | 18*; none; 16 |
| After | 3,390; 4,781*; 3,880 | 0; 1*; 2 | 2; 2*; 2 |

Those last three segments lacked a rendition. The first unchanged run broke P9 once, by a fetch that timed out during the pause.

## A third attempt: patience, at full size

With the model's four changes in, we tried patience again, by itself. `many-gateways-squeezed` ran unchanged on a machine of 32 cores that ran nothing else, each build in turn. Its ledger used 0.93 to 0.98 of its core in calm, which is more than the target's 85%.

| Build | Incomplete, of 52,500 | Of those, from 10 s after | Lines that log a change of leader |
|---|---|---|---|
| Without | 26,693; 33,392 | 7,844; 13,071 | 51; 67 |
| With patience | 27,526; 35,677 | 8,803; 14,995 | 15; 131 |

A third run of each broke down while the host withheld its CPU. **None of the four was whole 30 s after the squeeze.** The run with only 15 such lines lost as much as the one with 51, so elections are not what keeps it down. Patience was left out, and `TestAFullLeaderIsNotDeposedWhileItWorksThroughABacklog` stays marked.

All four [broke P2](../../bugs/ledger/read-overtakes-notes-at-a-busy-ledger.md), 517 to 2,395 times. Three broke P10, 3 to 25 times. Those records are lost, but [smaller runs broke it too, and were traced](../../bugs/payments/slow-ledger-makes-listings-free.md). None broke P7 or P9.

## What to try next

The first of these became [the cut-off](cut-off.md), and [patience](../../bugs/ledger/full-leader-is-deposed.md) went in with it.

- Refuse new segments while the ledger is behind. With 5% to spare, no order of the same work catches up.
- Hold back evidence, disputes and workers' handshakes while commits are slow. With HTTP/2, they are all of the 49 ms that recovery adds.
- Compare at least five pairs at full size. Two runs of unchanged code differ by more than most of these changes could gain.
