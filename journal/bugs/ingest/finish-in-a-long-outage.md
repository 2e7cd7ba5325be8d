# A clean finish in a long outage is announced as lost

**Found by** a tester, in 2 runs of 2, with the ledger or all gateways paused for 22 s. After the ledger's pause the playlist also stayed open. An outage of 10 s did no harm.

**Cause.** The ingest process gives up ending a broadcast after `endThroughOutage`, in `ingest/offair.go`, and nothing tries again.

**Open.** No fix has been tried, and it has no test.
