# Whole networks in one process, on a simulated clock

**The problem.** Every test that sends video has the product's 6 s in it, so none could be in [the fast tier](two-tiers.md). On a crowded machine such tests fail for reasons that are not the product's. Subsystems had simulations, but each copies its neighbours' behaviour by hand.

## What judges the run

| Option | Why, or why not |
|---|---|
| A small harness, with a sender, a viewer and checks of its own | A second, weaker audit, and a second way to write faults |
| **The lab's own plan, audience, workers and audit** | A test is a scenario file. Only the starting of nodes and the making of faults are new: 270 lines, and 320 for the network |

The product changed in three ways. Dials and ports go through `transport/tcp`. A gateway that is `Simulated` neither tunes nor measures its process, since real CPU time over simulated seconds would look like overload. And four locks became `pace.LongMutex`.

## Whose dial is it

A cut needs both ends of a connection.

| Option | Result |
|---|---|
| Give each node a dialer, and pass it down | Not tried: every client's constructor changes |
| A value in the node's context | Built first. The first run had nameless dials from the call link and from HTTP, since a dial is made to outlive its caller. About 30 places begin at `context.Background` |
| **The goroutine's profile labels,** which its children inherit | No product code knows of it. It needs one `go:linkname` |

Goroutines of `time.AfterFunc` inherit nothing. In seven scenarios that left two dials nameless, both of one gateway's forwarder. No cut stops those, so a cut can leak a little.

## What it costs and finds

A run of 56 simulated seconds, with three ledger nodes, three gateways, five workers and four channels, takes 5.5 s of CPU. A minute of random faults takes about 10.

- **The very first run never left its first instant.** `pace.Repeat` rounds to a beat of 50 ms, and a new loop had asked for 20. Its sleep was negative for 5 ms of each beat, so every real gateway spun for a tenth of its time. A simulated clock does not move under a spin. `Repeat` now sleeps until the next beat.
- A mutex that is held across a call stops the clock too, since `synctest` does not count its waiters as blocked. The lab's observer had one, a gateway's poller another, and the fourth seed found a referee's. A search found three more that might be. A watchdog names any further one.

- Six further seeds of three scenarios with random faults, two of them with the money group coming and going, broke one rule. A gateway that was restarted during such an outage could not join, and held viewers' requests at its open port, so P9's audit flagged two fetches there. That a gateway cannot start then is a stated limit.

## What it cannot do

A goroutine cannot be paused or killed. So there is no freeze, and a killed node winds down behind closed connections, which leaves its disk cleaner than a crash would. Those faults stay with real processes.
