# One expensive ladder still sets a worker's capacity

## The problem

A worker states the capacity that it would have for whole ladders, since [gateways stop trimming on its word](worker-capacity.md#trimmed-ladders).
If nearly all of its channels have one rendition, and one has an expensive ladder, it states a quarter of what it has. `TestOneExpensiveLadderAmongSingleRenditionsDoesNotSetTheCapacity` is marked.

## The attempt

Gateways give back only the ladders that there were. So [the patch](widest-mix.patch) bounds the capacity by the widest mix of attempts that the worker has had, and not by ladders alone. The marked test passes with it, and so do the meter's others.
Each cell is the stated capacity over the true one with nothing trimmed, after a minute, on three seeds of the meter alone.

| | Today | With the patch |
|---|---|---|
| One expensive ladder in 26 attempts | 0.25; 0.24; 0.24 | 0.64; 0.55; 0.71 |
| A fleet of ladders, trimmed until a tenth of its attempts are whole | 1.01; 1.02; 1.03 | The same |
| A fifth are ladders, and then nine in ten of those are trimmed | 0.69; 0.68; 0.70 | 0.94; 0.89; 0.97 |
| A worker that starts while the fleet is trimmed | 1.03; 1.02; 1.03 | **1.67; 1.28; 1.51** |

## Why it was not kept

The last row is how every shortage ends: lost workers come back. They would overstate by about as much as gateways believe, and that errs towards gaps. Today's fault errs towards refusing channels.
Such a worker sees just what the first row's does, so no rule of its own can tell them apart. The fix is for each attempt to say whether its ladder was trimmed, which needs a new name for the workers' protocol.
