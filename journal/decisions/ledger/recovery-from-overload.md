# A full ledger's recovery from an outage

**Not mended.** Eight changes were built, and none is in the product. This follows [a ledger for a hundred gateways](many-gateways.md).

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

## Why none is in the product

No change showed a gain alone. The best set about halved the loss in the smaller copy (medians of 343 and 741), but still missed 10 s in six of eight runs, and was far worse in its one pair at full size.
P7 also broke in two runs with patience and probe, and in none of nine without changes: cheats that were found 2 s into the squeeze were not banned 14 s later. That was not traced. Nor was P10, where a rendition was bought twice.

I took the first three runs of that set for proof. The next pair was 833 against 111.

[The best set](recovery-from-overload.patch) has its tests. [All eight](recovery-from-overload.all-eight.patch) is the earlier whole.

## What to try next

- Keep a gateway's playlists through an outage, so that a new watch brings only what is new.
- Hold back evidence, disputes and workers' handshakes while commits are slow. With HTTP/2, they are all of the 49 ms that recovery adds.
- Compare at least five pairs at full size. Two runs of unchanged code differ by more than most of these changes could gain.
