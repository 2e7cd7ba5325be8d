# Doubts took a referee from live checks, and each gap made another doubt

Found by a model-run look at why [a channel stayed all gaps](dispute-starves.md) after its cheat was convicted.

## How it showed

A fully checked 1080p60 channel had one operator left, so only the referee could check it. That had 3.9 nominal cores, and a check needs 1.8. Yet 19 of 20 segments were gaps. The referee was sent 12 disputes and one check.

## The cause

The cheat's dispute took the referee for a few seconds, so some segments missed their checks. Each of those left [a doubt](../../decisions/checks/doubts.md), which costs two runs.
A doubt was to take only half of a referee, but could take all of one that had nothing from this gateway. That is so whenever the last doubt has just ended, and the oldest segment is offered room first. So no live check got in again.

## The fix

A doubt also leaves the room that a segment has wanted of that referee in the last 6 s.
Putting live checks first in the queue would not have done: a doubt would still get in between two segments, and cost several.

Two runs then had 7 and 10 gaps of 20, on four busy cores. Six or seven of each came while the dispute had the referee. A run on cores that were busier still had 19, with one dispute and eight checks that came too late.

## What the fleet forces

With the first test's referee of 1.4 nominal cores, the channel's checks need more than there is, beside three small channels that have no other checker either. It stays gaps until another operator's worker comes.
When one came after the conviction, 10 of the last 12 segments were listed.

## Test

`TestDoubtsThatGapsLeaveCauseNoMoreGaps`, in `internal/gateway/scheduler`. Without the fix, 23 of its last 30 segments are gaps.

## Cost

A referee that cannot hold a doubt beside a live check judges none while such checks keep coming. Accusations still go ahead of both. Each gateway knows only its own segments' needs.
