# A result that was handed in late could be paid twice

**Found by** a model-run test of the core, which tried to break [the handing in of results](silent-worker-loses-pay.md).

**How it showed.** A gateway was paused for 24 s under rules with books of 12 s. A worker delivered jobs priced 320, and tickets of 384 stood.

**Cause.** A result that is handed in gets a new ticket, since its first is void. But that void could reach the ledger after its book was paid out, and the gateway only logged that.

**Fix.** Books now [wait for their voids](books-drawn-without-voids.md). For a longer outage, the new ticket is issued only once the ledger has taken the void, and not at all if it came too late.

**Tests.** `TestResultThatIsHandedInGetsANewTicketOnlyIfItsFirstIsVoid` in the scheduler, and `TestAPayerKnowsWhichVoidsTheLedgerTook` in `internal/gateway/payments`.

**Cost.** The new ticket comes up to a round later. A gateway that stops does not wait for that answer.
