# Workers above the rate cap hid a shortage

Found by a model-run test of hostile workers.

## How it showed

One worker was within the cap, and three idle ones were above it. The gateway let in all of 14 newcomers, trimmed nothing, and half of the old channels' segments became gaps.

## The cause

Only routing knew of the cap. Admission, trimming and the count of waiting segments took the dear workers' credit for room.

## The fix

A worker above the highest cap on air [offers](idle-worker-closes-admission.md) nothing. The same run now lets in one newcomer, and the old channels have no gap.

**What is left.** While one account on air pays the dear rate, those workers count for all. Taking the lowest or the median cap instead would let an owner close admission for everybody by lowering its own. The whole cure is admission for each cap.

## Tests

`TestWorkersAboveEveryCapOnAirHideNoShortage` in `internal/gateway/scheduler`.

## Cost

None.
