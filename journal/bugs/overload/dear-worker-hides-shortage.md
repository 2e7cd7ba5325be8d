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

One part at a time was not enough. While a dearer part was 80% full too, only that was watched, and channels under a lower cap had gaps before anything was trimmed: up to 54 of 600 in a simulation. There were two causes.

- Whether a segment lacked room was judged by the watched workers, and not by those that it could pay. It is now judged by its own cap, so it counts as waiting, and takes what fits.
- There was one plan. The fleet is now split wherever the channels under a cap nearly fill their workers, and fill them more than the next channels fill theirs. Each part has its own plan. Parts fall in fullness and each needs workers at a rate of its own, so there are few, however many caps there are.

A channel that can pay for dearer workers turns to those of a full cheaper part only when its own have no room.
Admission's gauge follows the first part, which is the fullest. The others are judged by their credit, each tier with the channels that can pay for no dearer one. They send newcomers away once they trim, and others once segments have waited for 9 s all the same.
The first split made a part with no workers of the channels that could pay for nobody, and so took the gauge off the real fleet. A second reading found that.

## Tests

`TestWorkersAboveEveryCapOnAirHideNoShortage` and the tests of `caps_test.go`, in `internal/gateway/scheduler` and `internal/gateway/admission`. Seven of the eight mixes of `TestChannelsUnderEveryCapAreTrimmedBeforeTheyHaveGaps` failed with one plan.

## Cost

A pass over the channels on air four times a second. While a cheap part is watched, the gateway's figures for `fleet` are of that part. Generous accounts then pay dearer workers more often.
