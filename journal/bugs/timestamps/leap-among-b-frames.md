# A leap at a B-frame lost the rest of its GOP

Found by a model-run test of odd inputs.

## How it showed

All timestamps leapt 3 s from one packet on, and that packet was a B-frame. No frame was missing, and 150 of 420 pictures were dropped.

## The cause

After a hole, a frame that is stamped after the last and ordered before it was taken to have lost its keyframe. A B-frame whose P-frame came before the leap is just that.

## The fix

The segmenter keeps the orders of the current run of B-frames. A frame that fills a place which is still empty there is not cut off. For a while after any hole, jump or slip,
a frame whose timestamp contradicts its order gets a time between those of its neighbours. So leaps too small to be a discontinuity, and small steps back, keep the order too.

Undoing the leap by an offset was the first plan. It would have mended only the leaps that count as jumps.

## Tests

`TestAStrayOrAStallCostsNothingAndAJumpOneDiscontinuity`, in `internal/ingest/segmenter`. `TestAfterAnOutageAllPlaysInSyncFromTheNextKeyframe` still shows that a lost keyframe is noticed.

## Cost

None.
