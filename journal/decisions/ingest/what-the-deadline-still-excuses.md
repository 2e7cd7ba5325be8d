# What the manual and the audit still excuse about the 6 s, and why

Its part on long backlogs is replaced by [room for a backlog](room-for-a-backlog.md).

## The problem

The brief has no exceptions to "a gap at 6 s". The manual had a dozen, and the audit five allowances. Each was either mended, or needs a reason.

## The manual

| Excuse | Now |
|---|---|
| Uploads past the 16th lost one get no gap | Mended |
| An upload's gap is 2.5 s late after an outage, or 6 s late at a gateway with no peers | [Mended](telling-apart-from-working.md) |
| A restart with a wrong clock makes a gap late | [Mended](../../bugs/ledger/late-gap-after-a-restart-with-wrong-clocks.md), by holding the read |
| A starved gateway lists a publisher's segment at 8 s | Not reproduced. See below |
| Without a quorum nothing is shown | No fix is possible: a gap that a minority decided could be filled by the majority. Reads wait, so none is wrong |
| The group never heard of the segment. An upload's 6 s begin again with its retry. A moved encoder gets no gap | [No fix is possible](../../bugs/ingest/segments-that-nobody-can-report.md) |
| A gateway dies before it reports an early end | The same: to all others, that run is one in which the segment went on |
| A listing commits late | No fix is possible. A proposed entry cannot be called back, and each node must apply it alike whenever it commits. A read that begins after the deadline waits for it |
| After 256 s, only 112 gaps are shown | Each position is still a gap, with its event. A playlist has about six entries, so no viewer could have seen the others |
| A broadcast that has lost over a day gets no gaps | Kept. Only the sender says how far it is, so without a bound one request could queue any number of events |
| A backlog's wait does not count | [Mended up to 4 s](../../bugs/ingest/stream-stays-behind-after-a-stall.md). The rest is open. See below |

**Long backlogs.** What comes after a stall of 20 s has all reached the machine at once. By the letter, whatever is not listed 6 s later is a gap.
A 1080p60 segment takes 1.6 s, so one at a time that would lose about half. All at once, one sender would take ten channels' share of the workers, and the gaps would be other channels'. A film that is uploaded faster than real time would lose nearly everything.
We built a way between the two, and [it lost video too](../../bugs/ingest/stream-stays-behind-after-a-stall.md). We chose the video, which cannot be replaced. `TestAStreamsSegmentsAfterALongStallKeepTheirOwnSixSeconds` is marked for it.

**The starved gateway.** A publisher dates each segment by the gateway's own clock, and the group's leader refuses a listing that may be 6 s old. Neither needs the gateway to be prompt.
We starved one gateway at a time, beside 8 to 150 busy loops, and [no publisher's segment was listed late](../measurements/late-gaps-traced.md).

## Uploaders with no id

| Excuse | Why no fix is possible |
|---|---|
| One that restarts within eight files, with the same names and bytes, is taken to be retrying | A retry is the same request, byte for byte. To list it would list a retry twice, which the first promise forbids. Nothing is lost, since those very bytes have been listed |
| Two with one address, the same names and the same next number are taken for one | Until both have sent the same number, their requests are those of one sender whose timestamps jumped. Once they have, one or both get 409 |

An id in the path avoids both.

## Events

A burst of gaps [no longer fills the queue](../../bugs/staff/long-outage-drops-gap-events.md). Two bounds stay.

- A receiver may stay down for ever, and the queue is in every ledger node's memory. Any bound drops something, and with none the ledger would stop, and every channel with it. A drop is counted, and an alert fires after five minutes of refusals.
- An event that is refused for an hour is given up, because a channel's gaps keep their order. Keeping it would lose all that follow.

## The audit

| Allowance | Now | Why |
|---|---|---|
| `gap_without_leader` | Removed | No leader answers a read ahead of a gap that is due. The last way to that was the wrong clock |
| `listing_hidden` | Removed | It needed such a gap |
| `gap_unopened` | Narrowed to a late sender, a gateway's fault, or a cut or full link | Those can keep a segment from every node that could report it. A calm run, or a ledger that is only down, cannot |
| `gap_in_transit`, `listing_in_transit` | Kept at 500 ms | The audit counts from when the last byte left the encoder by its plan, and the promise from when it came. The lab's own sender can be late on a busy machine, and no record shows when a byte reached a socket |

So the promise's 6 s and the audit's 6.5 s do not disagree: they start from different moments.
