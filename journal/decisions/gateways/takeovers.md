# Takeovers that do not double the work

Replaced in part by [slow-or-gone](slow-or-gone.md) and [backlogs](backlogs.md).

## The problem

A gateway with 600 of 1,200 channels dies or freezes. On the released build p99.9 until a listing was 2 to 5 s, and most players stalled. The older build, which sent whole segments, took 0.9 s.
Those are earlier trials, not repeated here. So is the trace that 592 of 793 double purchases involved two gateways.

All runs below are single runs on 8-core virtual machines that the steady load keeps about 80% busy. The machines differ, and the scheduler and the workers changed between rows too, so no row is one change's gain by itself.

| Build | `gateway-lost`: p99.9 ms; stalls | `gateway-frozen` | `ledger-blackout`: gaps; refused |
|---|---|---|---|
| Claims and sole trailers, old lock and admission | 1,165 to 3,469 refused | 860 gaps | 3,921; 17,457 |
| And the scheduler's mailbox | 1,860; 199 | 3,140; 193 | 4,145; 8,734 |
| And trimming, new admission, resends in order | 2,767 refused, on a slower machine | 3,530; 483 | 5,927; 69 |
| And CPU judged by the wait of messages | 1,420 and 1,640; 3 and 15 | 1,840 and 1,980; 210 and 64 | 6,939; 115 |
| And waiting heartbeats, one repeat for a channel, more threads on any lag | 1,380 and 2,100; 0 and 903 | 2,660; 730, and a run with 126 gaps | 5,430; 2 |
| And slow gateways keep their positions | 1,740; 9 | 1,450; 2 | 4,537 and 5,050; 0 |
| And more threads only in a takeover | 1,810 and 1,930; 178 and 29 | 1,470 and 1,400; 0 | 5,178; 0 |
| And the last rules for leases | 1,730; 9 | 1,388 gaps, on a machine that fell 2 s behind. Not traced | Not run |

## One claim for a position

Jobs waited seconds after their lease, another gateway listed the segment, and the first then bought it. Confirming before every purchase would put a commit on each rescue.
So the gateway infers that nobody can have taken over: it is within its term, under the same leader, and has echoed every heartbeat without a lapse of 250 ms. Only otherwise does it ask, and the scheduler waits.

## Who keeps a position

| Rule | What went wrong |
|---|---|
| A whole resend takes a lease at once | A pause of 600 ms tripled the price |
| It waits until 700 ms after the nominal end. An opened position lapses after 300 ms of silence or 2 s | After an outage, starved gateways took positions from each other |
| Silence does not count if the holder was heard within 150 ms before the other came | A test that froze the holder and resent at once lost its segment |
| Silence does not count once the holder has been heard after the other came. It renews its term while it works | A survivor that was starved for under a second lost positions that it had bought: 83 double purchases in one run |
| Silence moves only a lease. An opened position moves when its link closes or its term ends | I reasoned that a frozen gateway holds almost no opened position. But a segment that comes whole is open from the start, and p99.9 for those was 3,480 ms. And a starved gateway still lost leases |
| **A holder that is heard after the other came keeps its position, and a lease then lasts 1.3 s longer. Otherwise a lease moves after 300 ms of silence, and an opened position after 1.2 s** | A gateway that is starved for longer cannot be told from a frozen one, and its segment is bought twice |

The longer pause showed another fault. A gateway that woke asked to keep its position, was told that a later request had taken it, and dropped its outputs, though that gateway had died. Only a first request is now judged by its age.

## A retried upload

An upload that comes whole is open for all of its transcode. If its gateway died, the retry got the next position, and was hidden behind the first until that became a gap at 6 s.
The group could not free the first, since it might have held the upload before. An Open now names its upload, and the retry takes the position.

The second gateway used to say `opened` after waiting 200 ms, so the publisher dropped the first, which still had the position. It now says only that it is waiting. A gateway that had outputs let its publisher go after 2.5 s,
even while it was checking them or short of CPU. An equally starved peer then took over, and everything was bought again and checked, too late. Only a wait that no shortage explains counts now.

## The sole trailer

No receipt exists before the trailer, so a resend whose trailer went nowhere else needs only the usual sample. In the e2e test, 24 of 24 jobs were checked before.
The word travels in the trailer, and not in a header, because only then is it known. The group still demands checks once a second gateway has opened the position without it.

Withholding the trailer from a gateway that has gone silent would make more resends sole. But a false suspicion would then always cost a second purchase, which feeds an overload. We moved the early sign from 400 to 600 ms before the end,
so that the next gateway has answered, and the first is dropped, before the trailer. A resend that is not sole at first ran its checks after its outputs, a second more. They now start at the trailer.

## Resends in the order of their ends

All channels of a dead gateway resent at once, and the segments that had just ended waited 640 ms for dispatch behind the rest. A publisher now waits half of the time that its segment has to spare, less 500 ms.
That spreads three quarters of the burst over 750 ms, with no word between publishers.

## The surprise: two threads

I took the survivors' lag of 300 to 950 ms for a full machine. The log showed them half idle. The governor doubled `GOMAXPROCS` only when the threads were 90% used, and on a busy machine a thread waits for a core too, so two never looked full.
In one run the lag was 334 ms on two threads, and 14 ms a quarter of a second later on eight. So I had it take four times as many whenever a message had waited 10 ms.

That was a mistake in a lasting overload. The gateway no longer lagged, so admission saw no shortage, while the ledger and the workers on the same machine starved. Each column below ran in turn on the same two machines:

| Threads on a lag | `gateway-lost`: p99.9 ms; stalls | `gateway-frozen` | Starved on seven cores: gaps |
|---|---|---|---|
| No more | 1,930; 25, and a run with 319 gaps | 2,110; 160 and 2,390; 76 | 0 and 1,533 |
| Up to twice | 3,430; 569 and 1,660; 0 | 1,590; 0 and 2,820; 336 | 4,567 and 1,927 |
| Four times | 2,390; 392 and 2,210; 203 | 1,850; 9 and 2,270; 224 | 920 and 14,915 |

In a takeover the gain is within the noise, but for the one run that collapsed. So the rule now holds only for 3 s after a channel that is on air has moved in, which is the one load that cannot be refused.

## A listing that was always stale

A listing expires 300 ms after its review. I set the expiry before the review, which can wait a second for a frozen worker. The listing was then stale, was reviewed again, and after 2.5 s the publisher was let go, and the segment bought twice.
Only the lab's `checked` scenario showed it, with 44 double purchases.

## Slow senders

A sender that was a second behind its own frames was closed and bought again, which a source of one frame a second is, a tenth of the time. It is now closed after 3 s of silence, on a clock that stands still while the gateway is paused.
`slideshow` then had no closed source. Its `work_ratio` is still 1.10, probably because 160 workers on probation share 100 jobs a second.

## What is left

After a blackout of 10 s, 3,000 whole segments arrive at once. At an estimated 9 ms of the machine's CPU each, that is 27 core-seconds, with 1.6 cores to spare, so many miss their 6 s whatever their order.
Publishers' repeats during the outage took much of the machine too, so one segment now asks for all of its channel's.
