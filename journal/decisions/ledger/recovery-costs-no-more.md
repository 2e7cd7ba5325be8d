# A slow or paused leader is sent nothing twice

This follows [a full ledger's recovery](recovery-from-overload.md), and its loops "giving up" and "the backlog's pace".

## The problem

Twelve gateways carry 240 channels, and three ledger nodes share a fifth of a core or less. All three are paused for 4 s. With [marks](marks.md) alone, at 0.18 of a core, 2,625 of 5,280 segments were incomplete, and it had not recovered 30 s later.
We counted what gateways sent each second, by kind and by cause. In calm that is 340 commands.

| Cause | What the counts showed |
|---|---|
| A gateway that had given up passed its gap reports to a peer, which answered only once the group had. That took longer than the poll, so it passed them to the next peer, and the next | At 0.12 of a core, 3,846 reports in a second, of which 996 were gateways' own |
| Giving up failed a report's call, and it was sent again behind its first copy | Once for each outage of 2.5 s |
| A lost segment was reported at its start, at its end and once overdue, and again whenever it waited for its turn | Three or four for one |
| After 3 s of silence every link was closed, and after 2.5 s the leader was left | 34 handshakes, and nothing sent for 2 s after the pause. Then all watches again |

We had blamed the watches and the pace. The largest cause, the relay through peers, is in no model.

## What was built

- A peer takes a report into its own table and answers at once. The report goes to no third gateway, and stays in the first one's table too.
- A report waits for its answer through an outage, for as long as its link lives.
- A report that adds nothing to an earlier one is dropped. A publisher's segment that waits for its turn is reported only near its deadline: marks hold the reads, and its publisher can send it again.
- The kernel judges a link: it fails after 3 s with no acknowledgement, as in a cut. A node whose machine acknowledges gets 10 s, and keeps its watches and its commands.
- A blocking reload that no gateway can answer is held for 750 ms. It was refused at once, and its reader went round all gateways.

The first four were measured only together, one run each, on cores that nothing else used:

| | Before | After |
|---|---|---|
| The pause, at 0.18 of a core: incomplete | 2,625 | 299 |
| Links dialled and leaders taken up | 36 and 112 | None |
| Most commands in a second | 1,972 | 543 |
| 0.12 of a core for 24 s: commands in its last 12 s | 25,420 | 7,415 |

The fifth has a test and no measurement.

**One run says little here.** The same ledger keeps up on 0.16 of a core in one run, and collapses on 0.17 with no pause in another. The release recovered from the pause at 0.18 in two runs of two, after 8 and 13 s with no playlist.

## The pace was not the trouble

A backlog is let in 1.6 times as fast as it came. These gateways had room for ten times their channels, so [a patch](recovery-costs-no-more.faster-backlog.patch) went by that room, up to four times. By then a slow money group no longer counted as a dead one.

| The ledger's cores | 1.6 times: incomplete; whole after | Up to 4 times |
|---|---|---|
| 0.20 | 138 and 440; 6 s and 6 s | 244 and 578; 6 s and 8 s |
| 0.18 | 626; not in 21 s | 2,378; not in 21 s |

An earlier run of it at 0.18 lost 2,916. A gateway's room says nothing of the ledger's, and the burst made the oldest segments miss their deadlines. The pace stays.

A ledger that is full before the pause cannot catch up in any order. That needs [its cut-off](cut-off.md).

## With all of this version's changes

The outside test's own script, at 0.18 of a core, with three runs side by side on cores that nothing else used. The host stole 0.2%. No audit broke.

| | The release | Now |
|---|---|---|
| Median wait before the pause, ms | 273; 972; 669 | 366; 359; 1,750; 15,450; 2,140 |
| Nine in ten playlist requests are answered again, s after | 15; not in 21; 20 | 1; 2; 0; 7; 4 |
| Every segment is whole within 2 s again, s after | 20; not in 21; not in 21 | 9; 13; 8; 15; not in 21 |
| Refused | None | 0; 0; 522; 1,067; 2,151 |

Viewers get their playlists at once. **The target of 10 s is met in two runs of five.** In the last three the ledger was past its limit before the pause, and refused channels. The control had no incomplete segment.

## Cost

- Behind a proxy that acknowledges bytes and drops them, a link is replaced after 10 s, and not 3.
- If a gateway and the peer that took its report both fail, the gap is late. Before, a peer's answer meant that the group had it.
- If a gateway dies while a publisher's segment waits for its turn, only the publisher's resend makes the gap.

**Tests.** `TestALeaderThatWasPausedIsSentNothingAgain`, `TestAReportIsPassedOnOnceAndStillSent`, `TestALostSegmentCostsItsGroupOneReport`, `TestABlockingReloadIsNotHeldThroughAnOutage`.
