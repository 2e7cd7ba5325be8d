# A gateway that paused for half a second had a segment bought twice

**Found by** the lab's audit, which forgave it, and then shown by a model-run check of clients' histories. This entry also has the design for [a silent sender](bought-twice-after-a-hiccup.md).

**How it showed.** A gateway was paused for 0.5 s near a segment's end. Its publisher turned to another, which bought the segment. The first woke and paid its workers for what they had. Tickets of 556 stood for listings priced 512.
Where the trailer had reached both gateways, the segment cost three times its price. After a longer pause, the gateway also began paid checks for positions that were already listed.

**Cause.** The position went to another gateway after 300 ms of silence, whatever the first had spent. And a gateway that had lost a position still sent its workers a trailer, its own or the publisher's. That is what lets them sign, and so what earns their pay.

**Fix.** The trailer is now the point of purchase, and both sides respect it.

- A gateway passes a trailer on only while it is sure of the position. After a pause it asks first. If the position is lost, it cancels the tasks. No result can exist, so no earned pay is lost.
- The leader keeps a position for a silent gateway that it heard within 400 ms of the segment's end, since that one may have passed the trailer on. It does so until 2.5 s are left. A closed link, or a sender whose connection broke, still ends the wait at once. Positions that are earlier in their segments move after 300 ms, as before, and cost nothing.
- Checks wait for a doubtful position, as first jobs and hedges did.
- A gateway now doubts a position from after its word to let go is on the link. Before, a request that overtook that word could leave it sure of a position that it had just given away. That was found by reading.

| Considered | Why not |
|---|---|
| A long wait for every position of a silent gateway | All of a frozen gateway's segments would start again together, with 2.5 s left. This way about a third do |
| A commit before each trailer | It puts a round of the ledger in front of every segment's last chunk. The leader already knows when the segment should end |

**What is left.** A gateway that is silent for more than 3.5 s after passing a trailer on still has that segment bought again. No design avoids that. Its workers have earned their pay, and nobody can tell whether it will wake.
To wait longer makes a gap that is paid for, and not to wait buys twice. The loss is one segment for each channel whose segment was ending.

**Tests.** `TestGatewayThatLosesASegmentBeforeItsEndPaysNothingForIt` in `e2e`, `TestAGatewayThatMayHavePassedATrailerOnKeepsItsPositionThroughAPause` in `playlink`, and `TestNoCheckIsBoughtOnADoubtfulLease` in the scheduler.

**Cost.** When a gateway freezes or is cut off without its connections closing, the segments that were within 0.7 s of their end, or past it, start again 3.5 s after that end instead of at once.
In one run of the tests' small `gateway-frozen`, the slowest of 180 segments was listed after 4.0 s, with no gap. So the full scenario will miss its target of 1.5 s. In the small `gateway-lost` the slowest took 0.44 s.
A segment that ends during an election has its last chunk transcoded after the election. Workers are not paid for the part of a segment whose gateway lost it.
