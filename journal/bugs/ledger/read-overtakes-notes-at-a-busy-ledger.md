# After an outage, reads overtook the notes that a busy ledger was slow to take

**Found by** the audit, 517 to 2,395 times in each of [four runs of `many-gateways-squeezed`](../../decisions/ledger/recovery-from-overload.md). Of the eight findings that we kept, seven were reads 2 to 3 s after the squeeze, and one came 39 s after.

**Cause.** [Reads wait 1 s](read-overtakes-another-gateways-note.md) for other gateways' notes. A ledger that needs a second for each answer has not taken them by then.

**Fix.** While the leader takes over 400 ms to confirm a read, the wait goes on, for up to 10 s from its return.

| Early reads in 18 seeds of the model, of about 25,000 | Before | After |
|---|---|---|
| 85% busy | 18 | 0 |
| 97% busy | 23 | 0 |

**Test.** `TestNoReadOvertakesTheGapReportsThatABusyLedgerIsSlowToTake`. The real runs were not repeated.

**What is left.** A ledger that is still seconds behind after those 10 s can answer a read ahead of a note, as in the eighth finding. To go on waiting would keep all that it does list from every viewer. `TestReadsWaitForGapReportsAtALeaderThatStaysBehind` is marked. It shows the wait ending, and not a read.

**Cost.** After an outage, playlists can come up to 10 s later, from a ledger that is slow or over 400 ms away.
