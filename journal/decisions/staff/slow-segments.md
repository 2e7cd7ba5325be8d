# The record of slow segments

## The problem

A freeze of 2.8 s left no log line, and nothing in a channel's health a minute later. Health kept only the last 30 segments, and troubles only gaps and refusals.

## What counts as slow

A threshold on the wait alone misses the very case: a frozen gateway reads the last byte late, and then lists it in 70 ms. So the measure is lateness plus wait, from a second.
Lateness has two causes that look alike, the uplink and the gateway's own pause. The gateway's clock of time awake tells them apart.
A pause can hold up one segment's wait and the next one's arrival, so it is carried over to the next.

## Options

| Option | Why not |
|---|---|
| A trace of every segment | 6,000 channels make 260 million a day. A histogram of the stages gives the distribution |
| Records in the ledger | They would outlive a gateway, but trouble would then make more commits, just when commits may be the trouble |
| One ring for the gateway | One bad uplink would push out every other channel's record. Each channel keeps 64, under a total of 20,000 |

Noting an ordinary segment takes 570 ns and allocates nothing (`BenchmarkNoteOfAnOrdinarySegment`, one run on a busy machine). It comes after the commit. Causes are put into words when they are read.

## Not telling a cheat that it is unchecked

A record appears once its segment is decided, but a worker that has withheld its result can still answer then, and be paid. A record with no check in it would tell it that anything will do.
Hiding only the records with a pending run would itself be a sign. So for a minute every record leaves out checks, and its stages and cause are worked out without them.
A test requires a checked and an unchecked segment to read the same. Customers never get the runs, since one may also be an operator.

## A stage that was missing

The first version began at `rescue`. A ledger that froze before a segment's lease then delayed its first run, and would have read as "no worker had room". The stage `lease` comes first now.

## One record, where there were two

A channel's feed and its incidents each kept their own copy of every segment, in two packages. Each worked out lateness and the gateway's own pauses, by slightly different rules, and the feed never forgot a channel.
One record now serves both, in 95 fewer lines. It costs a live channel about 13 KB where the feed took 2, by the size of its type.
A segment that is decided out of order is now compared with the one before it by position, where it used to count as on time.
