# Healthy gateways were avoided, came back, and were avoided again

**Found by** timing `kestrel` against the release before, and by a run on 155 machines.

**How it showed.** With no sick gateway, 1,200 to 5,200 of 6,000 channels moved in a minute. The p99.9 was over three times that of `6ed46092`, and a gateway's memory rose from 1,200 MB to 1,700. On many machines, gateways began to be avoided 1,525 times in one run.

**Cause.** A gateway compared its worst delay with its peers' worst, and nobody counted delays under 40 ms. So one collection of garbage on a busy machine stood out, and moved every channel. Those that were slow in earnest were ranked again every 20 ms, and changed places at the cap.

**Fix.** [A mean delay, which counts twice while the gateway is avoided, and a budget for moves](../../decisions/gateways/one-budget.md).

**Tests.** `TestBusyGatewaysThatTakeTurnsToCollectGarbageAreNotAvoided` and `TestSlowGatewaysThatTakeTurnsToBeTheSlowestDoNotComeAndGo` in `internal/gateway/health`. `TestOneBriefDelayMovesNoChannelAndEachFurtherOneTwiceAsMany` in `internal/gateway/peers`.

**Cost.** Freezes under about 180 ms, seconds apart, get no gateway avoided. A large gateway that stutters needs six freezes to move 600 channels, and no longer one.
