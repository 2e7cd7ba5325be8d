# A gateway that froze in the middle of a copy kept room at its peer

Found by a model's reading of the segment store.

## How it showed

In a unit test only. A copy takes its room before it is read, and is timed as a sign of how full the link is. A sender that froze halfway held both for as long as it stayed frozen, since its kernel answered TCP's probes.

## The cause

Only the gateway that dials hung up on a silent link.

## The fix

The receiver hangs up too, after 5 s without a part of the copy.

## Test

`TestAPeerThatFreezesInMidCopyKeepsNoRoom`, in `internal/gateway/segmentstore`.

## Cost

One timer for each copy.
