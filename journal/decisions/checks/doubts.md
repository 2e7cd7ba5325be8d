# Outputs that nobody would have judged

## Late segments

A check runs beside the first copy, and both end with their segment. On a segment over 5 s old, a cheat that answered at once was either unsampled and listed, or sampled
and dropped with its unfinished check. It was paid both ways: 1,136 wrong outputs in one simulation, with no conviction.

Such an output now goes to a referee after its segment has ended. An earlier trial, not repeated, *accused* it, and doubled a slow honest fleet's work, because every job of an accused worker is checked.
So there is a weaker state. A *doubt* asks for a ruling and costs its worker nothing meanwhile. Late results with nothing to be compared with are now doubts too. They were most of the extra work in overload.

Doubts are many just when referees are busy. So they take only the half of a referee that live segments do not need, and are dropped before real evidence.

## Sources that convict nobody

On a damaged source honest runs can differ, and a worker can tell so from its own decode. Voiding its ticket would sometimes void an honest one, against P8.
What is left is to keep wrong pictures out, by checking the whole channel for a minute.

| What starts that | Verdict |
|---|---|
| A worker's output says that the source is damaged | No. Any worker could double an account's bill |
| Only a sampled job that reaches a referee | Too rare: one job in 130 |
| **A worker's word raises a doubt, and the referee's output, or a ruling that differs and convicts nobody, starts it** | Chosen. A forged stamp is a wrong output that is sure to be judged |

## An output over its bound

That used to end the link, and with it the worker's tasks for other channels. A publisher could cause it. The bytes are now dropped, and the task fails as if its engine had:
the worker is blamed only if others then make every rendition. The link still ends at the protocol's own limit of 32 MiB, which no source explains.

## Which doubts are heard

A referee that is connected hears those that it has room for within 30 s. The gateway files the rest in the docket, or a random sample if they are many.
Nodes take them in after all disputes, and a full node keeps a random sample of each worker's.
