# An idle worker blamed its own link for the ledger's outage

**Found by** a tester, in 3 of 3 runs. With all ledger nodes down, `worker status` told the operator to check the worker's link and load.

**Cause.** It looked at the ledger only if it had no link to a gateway, and links outlast the ledger.

**Fix.** A failed poll comes before any cause that gateways report.

**Test.** `TestAnIdleWorkerNamesALedgerThatIsDownThoughItsLinksLast`.

**Cost.** None.
