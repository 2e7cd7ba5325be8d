# A deleted name escaped staff's limits

**Found by** a model-run test of access.

**How it showed.** A customer made and deleted a channel. Staff later capped its account. The customer made that name again, and it had no caps.

**Cause.** A name that was deleted kept its own limits, so that deleting is no way out of them. The account's applied only to a new name. Staff could not reach the deleted record.

**Fix.** From format 5, unless staff create it, it has the stricter of the two for each cap and for priority. A larger ladder that staff allowed it stays, as an account has no such limit.

**Test.** `TestANameThatWasDeletedHasTheStricterOfItsLimitsAndItsAccounts`, which also replays the old meaning.

**Cost.** None. A channel that has escaped already stays as it is, and staff can cap it like any other.
