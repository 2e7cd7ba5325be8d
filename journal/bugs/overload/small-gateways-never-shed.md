# A starved gateway with under 120 channels never shed any

**Found by** an outside test of overload.

**How it showed.** Three gateways of 110 channels were left 0.45 of a core where they used 0.7 to 0.85. They went on listing and charging, and answered no request for a playlist until the shortage had ended.

**Cause.** Admission never cut below 120 small channels, on the ground that so few cannot be what makes a machine slow. That holds for a wait that the ledger or a neighbour causes. It does not hold when the gateway itself is late to read its sockets.

**Fix.** The floor is 12 once five readings in a row show a harmful lag of the gateway's own, which is about 90 ms, unless viewers take most of its CPU. It stays 12 until that cut's limit has risen past 120 or is forgotten, or the refused channels would all be back at once.

**Rejected.** The finder's experiment used 12 always. That would also shed channels for a busy neighbour's sake. No floor at all would send away the three channels of a laptop at each hiccup.

| The finder's script, on a shared machine | Requests for a playlist answered in the shortage | Of 2,640 segments, refused |
|---|---|---|
| Before | 0% | 606 |
| After, two runs | 38% and 22% | 1,395 and 1,721 |
| After, with no shortage | 100% | 0 |

The script wants 25%, so one of those runs still fails it. In a third, which the lab's own lateness spoiled, 12% of segments were refused before the shortage began, while other work shared the gateways' core.

**What is left.** This only ends the overload. The cuts take about 12 s, go deeper than they need to, and the kernel's queue of dead callers drains slowly. In the model, a gateway of any size goes back to its known good demand too soon, and is late by 3 s again; that is so with 480 channels as with 24. One order and one cut-off are to replace these rules.

**Cost.** A small gateway on a machine that others starve now refuses channels, where it used to be late with all.

**Tests.** `TestASmallGatewayThatLagsShedsItsNewestChannelsAndTakesThemBack`, whose worst delay is 108 s with the old floor, and `TestAGatewayIsLaggingOnlyIfItsOwnChannelsMakeItSlowToRead`.
