# A gateway's death charged an account for a worker that made nothing

**Found by** a tester, who paused three workers before their first jobs, and killed the gateway 2 s after others' results were listed. In 4 of 4 runs the paused workers won prizes, and the account bore them.

**Cause.** A ticket went on its job's bill when it was issued. The listing then charged the whole bill, and counted on a void to take back the ticket of a cancelled task. That void comes up to 8 s later, from memory. A charge is final.

**Fix.** A ticket goes on the bill only when it is earned: its result has come, or its source is found damaged. Any other has no charge, so the fund repays it if its void never comes.

The audit had excused a part of this, as "a hedge that was never read", and did not look at the rest. It now fails any charged prize whose task had no result, unless the sender caused the waste.
Two of its own tests had used just such a prize as their clean record. Their worker now has a result.

**Tests.** `TestATicketIsNotChargedWhileItsCancelIsUnanswered` in the scheduler, and a case of `TestWhoBearsAPrize` in the audit.

**Cost.** A late result's charge rides in a later lodging than its job's. The stalled worker is still paid in that fault, by the fund.
