# A console that costs the ledger little

## The problem

Staff open a console when the network is in trouble, and many at once. It must add no load then, and must work when nodes do not.

## Choices

Only the chosen design was built and measured; its figures are in [docs/console.md](../../../docs/tasks/use-the-console.md).

- **One loop reads; browsers get its last summary.** Passing each request to the ledger would tie its load to the number of tabs.
- **Channels come from the gateways' change feed.** `Inspect` copies every channel's record while it holds the lock that payments need.
  Playlists are read from the healthy node that leads the fewest groups.
- **Waits come from the gateways' own Prometheus counters, over the link port.** The ledger already names that port, and it already
  knows an admin. Scraping the private ports would need a list of addresses. A second, finer histogram would add work to each segment.
  The price is coarse percentiles: buckets are 100 ms wide around the median, and 1 to 2 s wide in the far tail.
- **The console keeps the history.** Kept in gateways, it would be there at once for a new console, but would vanish with
  the gateway whose death staff want to understand. Gateways keep one minute, so that `status` needs one call.

## Checks

In a lab run of 300 live channels that paused every worker for 6 s, the console showed 92 gaps and 596 partial segments.
The lab's own observer counted 688 incomplete, 92 of them gaps.

The run with 6,000 live channels overloaded its machine, and 5,554 channels had gaps at once. That was not the plan,
but it is the case that matters, and the console stayed current through the reading.

## One state, and whose trouble it is

The badge said Live whenever the ledger answered, even with every worker and gateway dead. Now each rule makes an alert, and the state is the worst of them.
The rules are in Go beside the summary, so that `tombola status` says the same and a table of cases tests them.

Counting every troubled channel was the obvious rule. But among thousands some uplink always stalls, and a state that is always Degraded says nothing.
So an encoder's own trouble marks only its channel. With no ledger, or with the network down, the alerts that merely follow are left out.

## A stalling uplink

A stall of 3 s makes no gap, so the ledger never sees it, and a read every 4 s misses it too, since the encoder catches up in a burst.
Only the gateway knows when each segment ended. Lateness is summed, with a floor of 0, because a link that is 25% too slow has no one segment that is a second late.

## What only a running network showed

The rules passed their table, and then each trouble was caused on `tombola dev`.

| Cause | The first version said | Now |
|---|---|---|
| A referee or every worker frozen | Connected, since the kernel keeps the link | A gateway leaves out those that have been silent on a job for 2 s. One that has had no job still counts |
| Only a convict left connected | Degraded | Down |
| Two of three ledger nodes frozen | That none of three served, and to start all three | It names the two that cannot be reached |
| A healthy channel's page, in a degraded network | Degraded, beside the channel's name | Network degraded |
