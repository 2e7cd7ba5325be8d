# An account's last segment was taken, worked on unpaid, and became a gap

**Found by** a model-run test of bonds and deposits.

**How it showed.** Twelve small accounts ran dry on a source that drops frames. For seven, the last segment was admitted and transcoded, its jobs were cancelled at its end, and it became a gap that blamed the workers.

**Cause.** Admission set aside the header's price and no more. A segment that turned out dearer needed [whole new tickets](refused-with-third-unspent.md), the pipeline dropped the refusal of those funds, and the scheduler cancelled each task that it could not pay.

**Fix.** Only the difference is needed now, and a segment that is arriving keeps its price again as a spare. Once an account's books are small, a new segment is admitted only beyond the spares of those in flight.
An account with plenty does not hold them, since that would double the books that a gateway must buy before it can take over another's channels.

A segment that more than doubles its price as the account runs dry is refused at its end as `no-funds`, and its workers are paid for what they had, as far as the books go. No spare avoids that: a header's word does not bound its segment.

**Test.** `TestSegmentThatIsAdmittedCanPayForItsEnd`, in payments, runs an account dry with three channels from each of 30 deposits.

**Cost.** An account is refused about one segment a channel sooner.
