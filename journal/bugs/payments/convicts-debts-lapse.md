# A convict got no ticket for a result that it had earned

**Found by** a model's reading of the scheduler, and shown by a test. It was not tried on running programs.

**How it showed.** A worker handed a result in on a new link, and was convicted of another job before the gateway could issue the new ticket. It never got one, so an overturn did not pay for that result.

**Cause.** A gateway held its debts to a banned worker back, and forgets a debt after an hour. An overturn can come a week later.

**Fix.** It issues the ticket. The ledger holds a convict's wins until the overturn or the forfeit, as it does for all its other tickets.

A result that came after its listing still needs [20 in time](late-result-or-copy.md), which a convict cannot give.

**Test.** `TestAnEarnedResultGetsItsTicketThoughItsWorkerIsThenConvicted` in `internal/gateway/scheduler`.

**Cost.** The account pays for that result even if the conviction stands, as for the convict's others.
