# A report whose answer was lost dropped a worker's pay

**Found by** a reading of the code, and then shown by a tester with a proxy that lost one answer.

**Cause.** A late result gets a new ticket only if the ledger took the void of its first. The ledger took it, drew the book, and the answer was lost. The repeat was told "too late", so the gateway believed that the first ticket stood, and forgot the debt.

**Fix.** From version 7 the ledger keeps its answer to each run's newest report, and gives a repeat the same.
The first version knew a repeat by its sequence alone. `TestMoneyUnderFaults` failed at once, since its clients give all reports one number, and voids that came too late were told that they had been taken. A repeat is now known by its hash. That test also voids a ticket again after its draw, in the very same bytes, and its model wanted "too late". Its calls now have sequences of their own, and the model is unchanged.

**Its kin.** A gateway that stopped with a report unanswered put that report's voids into a new one, with a new number. The same wrong answer could follow, and the tallies and passed checks in the old one were lost, so a statement showed too little as issued.
An unanswered report now goes again unchanged, before any other.

**Tests.** `TestARepeatedReportGetsItsFirstAnswer` and `TestAGatewayThatStopsSendsItsUnansweredReportAgain`.

**Cost.** An answer for each run in the snapshot, nearly always empty. One more call at such a stop.
