# The audit took the pay for a handed-in result for a ticket with no result

**Found by** runs of `sweep-bandwidth` on two cores, while the [breaker](../payments/paid-for-and-not-listed.md) was being measured.

**How it showed.** The audit broke P10 four times: a ticket "had no result, but was not void at the draw". The four books were covers, each of one job's price.

**Cause.** The fault was the lab's. A worker finished four jobs after its link had ended, and [handed them in](../payments/silent-worker-loses-pay.md) on the next. The lab's tap took every answer to a recall for a repeat, and recorded none. So the record had the new tickets, and no results.

**Fix.** The tap records a result the first time that it leaves, on whichever link.

**Test.** `TestResultIsRecordedOnceWhicheverLinkItFirstLeavesOn`, in `internal/lab/fleet`.

**Cost.** One entry in a map for each task that a lab worker holds.
