# After a gateway's death, a segment was bought by both of the next two

**Found by** one run of the tests' `double-loss` on a crowded machine, whose record was lost. It was traced by reading, from the audit's one line, and then shown on real processes.

**How it showed.** Gateway 1 died. Gateway 3 took the resend and bought it, and gave the publisher no sign for 0.9 s. The publisher tried gateway 2, which bought it too. A gateway that may have paid should have [kept the position for 3.5 s](bought-twice-after-a-pause.md).

**Cause.** A publisher whose connection had broken sent `Tombola-Orphaned` with every later try of that segment. The leader then gave up on the position's holder after 125 ms of silence, whoever that was by then, and whether or not it had paid.
The rule was unsound for the right gateway too. A holder stays sure of its position through 250 ms of silence, so both could buy.

The first guess was the publisher's 0.8 s. But a publisher that moves early costs nothing, as long as the leader makes the next gateway wait.

**Fix.** The header, the request's field and the short patience are gone. [Their gain had never been shown](../../decisions/gateways/backlogs.md#a-dead-gateways-last-sockets). A gateway ignores the header of an older publisher.

**Test.** `TestWordOfABrokenConnectionTakesNoSegmentFromAGatewayThatHasPaidForIt`, in `e2e`. Without the fix, the second gateway bought the segment within 1 s.

**Cost.** A dead gateway's segments move when its link to the ledger closes, which took 115 to 500 ms in the lab. If that link stays open while senders' connections are reset, they wait as for a frozen gateway.
