# Workers above the rate cap hid a shortage

Found by a model-run test of hostile workers.

## How it showed

One worker was within the cap, and three idle ones were above it. The gateway let in all of 14 newcomers, trimmed nothing, and half of the old channels' segments became gaps.

## The cause

Only routing knew of the cap. Admission, trimming and the count of waiting segments took the dear workers' credit for room.

## The fix

The first fix counted only the workers within the highest cap on air. That mended the run, but not one with a single channel of a generous account beside it: the old channels then had 15 gaps in 45 segments. It also caused [a new bug](low-cap-closes-admission.md).

Now the scheduler watches one part of the fleet: the workers up to the highest cap whose channels take 80% of them, or else up to the highest cap on air. Trimming and admission work on that part as they did on the whole.
A channel that can pay for dearer workers costs that part nothing, and is admitted against the dearer ones. Both runs now let in no newcomer, and have no gap.

A controller for each cap was considered. Owners choose their caps, so there could be thousands, each learning its limit from the same few workers.

**What is left.** While a dearer part is 80% full too, only that is watched, and channels under a lower cap can have gaps before anything is trimmed. `TestAShortageOfCheapWorkersIsSeenThoughDearOnesAreNearlyFullToo` shows it, and is marked as expected to fail.

## Tests

`TestWorkersAboveEveryCapOnAirHideNoShortage` and `TestAnAccountThatPaysDearWorkersHidesNoShortageOfCheapOnes` in `internal/gateway/scheduler`.

## Cost

A pass over the channels on air four times a second. While a cheap part is watched, the gateway's figures for `fleet` are of that part.
