# Jobs started up to 4 s after a suspension

**Found by** a model-run test of the gateways, as a lead. It repeats with an upload whose workers hold their outputs back.

**How it showed.** The channel was suspended while the upload was with its workers. 3.5 s later the gateway gave its four renditions to a second worker, though none could be listed.

**Cause.** The playlist group makes a gap of such a position, and tells nobody. An encoder's segment ends with its connection, but one that has come whole was worked on until its deadline.

**Fix.** When a gateway reads an order to end a channel, each claim on that channel asks the group again, and a segment whose position is gone is given up.
Giving up without asking would be wrong at a gateway that reads the order late, when the next broadcast's first segment has already come.

**Test.** `TestAClaimLearnsThatAnOrderHasMadeItsPositionAGap`. The same upload then got no second worker.

**Cost.** One command for each segment in flight, at each order. A job can still start in the third of a second before the gateway has heard.
