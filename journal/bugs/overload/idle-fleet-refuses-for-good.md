# One grainy source made an idle fleet refuse plain ones for good

Found by a model-run review of the code.

## How it showed

After 30 s of grain at 29 Mbit/s, two one-core workers offered 0.15 cores each. A plain 1080p60 stream was then refused as `over-limit`, and still was 330 s later.

## The cause

A worker's capacity changes only when it works, and the final refusal rested on that capacity, so no work came.

## The fix

The refusal now takes a worker for at least what its cores are nominally worth. The stream is taken, since one channel always fits, and its jobs correct the capacity.

## Tests

`TestNoFinalRefusalRestsOnAMeasuredCapacity` in `internal/gateway/scheduler`.

## Cost

A stream that is too heavy only because the workers' cores are slow is no longer refused by name. It loses renditions or segments instead.
