# A punctual sender is charged for a gap in overload

**Found by** running `empty-pockets-small` on four shared cores, a third of what it needs. Of 41,358 gaps, five were charged to their accounts, with six prizes.

| Cause | Cure |
|---|---|
| A segment's age was taken when its work was planned, after any wait for the ledger. Three had waited over 5 s for their positions | It is taken when the trailer comes |
| Any gap well before the deadline was taken for the end of its broadcast. One came after 2.4 s, as another overloaded gateway gave the segment up | The playlist must show that the broadcast ended or was replaced |
| A publisher that had left three silent gateways came late to a fourth, which thought the network calm | A gateway that is full, or does not answer in 0.5 s, ends the calm |

Such gaps are now flagged, so they are owed until staff approve, and a tenant gains nothing by them.

**A false finding beside it.** With small books, two of six runs of `random-faults` had ten findings of the same rule, and a run with dry accounts had one. The five that were read had been listed by the gateway that charged them, while it was stopping or just starting.
The audit asked whether two attempts surely came from one process, where it had to ask whether they may have. All three records are clean with that mended.

**Still a false finding.** In that overloaded run, 1,820 segments that no gateway had the CPU to answer were put down to the death of a gateway nearby. With enough cores, the scenario's audit is clean on this build and on 0855db6f.
Three earlier breaches of P10 with dry accounts have no record. They may be of this kind, but nothing shows it.

**Tests.** `TestAWaitInsideTheGatewayDoesNotMakeASenderLate`, `TestNoSenderIsBlamedWhileAnotherGatewayIsSlowOrFull` and `TestWhoBearsAPrize`. `TestAGapThatItsSenderMadeIsCharged` still charges an ended broadcast.
