# Hedges fed the backlog of a fleet that barely fitted

Found when [an eased test](../tests-and-docs/eased-tests.md) was tried in its old form. It was shown in the scheduler's simulation only.

## How it showed

Of 30 workers, 24 froze. The lowest renditions of 220 channels took 92% of the rest. Waits grew to 5 s in 14 s, and after 30 s segments became gaps.

## The cause

The first guess was that checks took the last 8%. They took 2%, since a referee runs those that find no room.

A segment that has waited starts with all that has come of it. A worker that is given forty of those has two seconds of work at once, and each attempt was still due at the pace of an idle worker.
So all counted as stuck, and up to 96 of each 220 were hedged, onto workers as full. A worker with lagging attempts also gets no new ones, so it ran dry before its next burst.

## The fix

While a part of the fleet is full, or busy and trimmed, a chunk is not late until its worker could have done all that this gateway had given it by then. No hedge is then bought in that run. The worst wait is 1.6 s, it falls steadily, and it is under 0.5 s after 18 s.

Two other cures failed. Giving only a first large chunk its own duration left waits of 2 to 5 s, since small chunks queue behind large ones. Starting nothing on a worker with a backlog hid the shortage from the plan, and made more gaps than before.

**What is left.** The old test also wants waits under 0.5 s from 6 s after the loss, and they are 1.2 s then. The loss leaves about 1.7 s of work for the whole fleet, which has 6% to spare. `TestAFleetThatBarelyFitsTheLowestRenditionsRecoversQuickly` stayed marked for that, until [referees took the backlog](../../decisions/overload/steady-full-fleet.md#the-backlog-of-a-lost-fleet).

## An attempt at the rest

After the loss, the six workers spend 1.5 s on top renditions. Some were running already. The others are lost ladders that start again whole, in the 100 ms before the plan cuts them. Two changes were tried against that.

| Change | Longest wait from 6 s on |
|---|---|
| None | 1.56 s |
| A stalled worker's jobs wait for a new plan, which cuts as soon as capacity falls | 1.27 s |
| In a full fleet, a cut also cancels the top renditions of segments that are still arriving | 1.25 s |
| Both | 0.47 s |

With both, the marked test passes. They were not kept:

- Only 4 of 8 seeds were under 0.5 s, and the worst had 1.29 s. Redoing the lost lowest renditions alone takes about 0.9 s, of which 8% to spare clears 0.65 s in time. So the limit leaves next to nothing for chance.
- A task that is cancelled before its trailer is not paid. The workers that were left did twice as much unpaid work, and four times as much when 10 were left, whose waits were 0.1 s without the changes.
- The lowest rendition's price has only its share of the decoding, so it is too low once the others are cancelled.
- `TestNewcomersAreTrimmedFirstAndThenEachPriority` failed.

So the cure takes pay from honest workers to save a second of waiting. Without it no segment is lost, and the longest wait is 2 s of the 6.

## Test

`TestAFleetThatBarelyFitsTheLowestRenditionsLosesNoSegmentAndCatchesUp` in `internal/gateway/scheduler`.

## Cost

In a full fleet, a worker that keeps talking and holds a job back is hedged later by its backlog, which is [at most 2 s](modest-withholder-is-never-hedged.md). One that falls silent is noticed as soon as before.
