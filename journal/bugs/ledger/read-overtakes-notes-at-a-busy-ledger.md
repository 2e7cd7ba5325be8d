# After an outage, reads overtook the notes that a busy ledger was slow to take

Replaced by [marks](../../decisions/ledger/marks.md).

**Found by** the audit, 517 to 2,395 times in each of [four runs of `many-gateways-squeezed`](../../decisions/ledger/recovery-from-overload.md). Of the eight findings that we kept, seven were reads 2 to 3 s after the squeeze, and one came 39 s after.

**Cause.** [Reads wait 1 s](read-overtakes-another-gateways-note.md) for other gateways' notes. A ledger that needs a second for each answer has not taken them by then.

**Fix.** While the leader takes over 400 ms to confirm a read, the wait goes on, for up to 10 s from its return.

| Early reads in 18 seeds of the model, of about 25,000 | Before | After |
|---|---|---|
| 85% busy | 18 | 0 |
| 97% busy | 23 | 0 |

**Test.** `TestNoReadOvertakesTheGapReportsThatABusyLedgerIsSlowToTake`. The real runs were not repeated.

## The 10 s are gone

A ledger that was still seconds behind after them could answer a read ahead of a gap report, as in the eighth finding. A right answer comes first, so the wait has no time limit now.

| The leader's answers take | Reads wait |
|---|---|
| Up to 400 ms | For 1 s from its return |
| Up to 1 s | For 16 such answers, which is more than another gateway needs for a channel's reports |
| Over 1 s | For as long as that lasts. A report is sent 1 s before its gap is due, so such a leader is always late |

Deleting the limit alone was the plan. But a ledger that always takes 450 ms, because it is far away or has slow disks, would then never be read again after one outage. It is not behind, and the count of answers lets it go.

Three more holes of the same kind are closed.

- The wait was prolonged only by viewers' own reads. With no viewer in the first second it ended, however slow the leader was. The gateway now asks by itself while it waits.
- A gateway that had just started never prolonged it.
- The answer to a command also proves a read, and could release one just before the slow answer that would have prolonged the wait. A read is now held while such an answer is outstanding.

The last was found by the model, and only after the first change, which makes it much more likely. I guessed twice and wrongly: first that 16 answers were too few, and then that the leader fell behind again after a quick first second. Neither change helped, and neither was kept.

| Early reads in the model | 85% busy | 97% busy | 110% busy |
|---|---|---|---|
| With the 10 s | 0 of 41,433 | 0 of 39,849 | 2 of 27,913 |
| No limit, and the gateway asks by itself (12 seeds) | 4 of 16,298 | 14 of 15,675 | |
| That, with no count of answers (12 seeds) | 6 of 16,159 | 5 of 15,536 | |
| That, with the count, and waiting again after a relapse (30 seeds) | 7 of 40,561 | 17 of 39,147 | |
| **No limit, and held while an answer is outstanding** | **0 of 32,472** | **0 of 31,132** | **0 of 27,205** |

The first row has 30 seeds, and its last cell and the last row 24. The command is `go test ./internal/gateway/peers -v -run NoReadOvertakes -outage-seeds 24 -ledger-busy 1.1`.
The model stops reading 40 s into a run, so it seldom reaches the old limit. `TestReadsWaitForGapReportsAtALeaderThatStaysBehind` does, and has lost its mark.

**Cost.** After an outage, or a gateway's start, playlists stand still for as long as the ledger takes over a second to answer. At 110% the model answered 2.5% fewer reads.
