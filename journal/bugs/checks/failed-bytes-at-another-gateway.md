# Bytes that failed at one gateway were listed by another, after a ledger outage

Found by a model-run test that followed up the known weak points of checks.

## How it showed

An upload's output failed its check while the ledger was down for 9 s. The gateway lived, but never told the playlist group. The retry went to another gateway, where two colluders made the same bytes, and they were listed.

## The cause

The gateway gave up telling after 6 s, which suits a position and not an upload. What it told also named the upload, not the bytes.

## The fix

It tells the playlist group for two minutes, and the docket until it is heard. [The bytes are bound](failed-bytes-listed-on-retry.md) wherever they come again.

Another gateway hears of the docket's news within half a second of a ledger node's return. Before that, only the playlist group's doubt covers the retry.

## Tests

`TestAFailedCheckOutlastsItsGatewayAndBindsTheSameBytesInAnotherBroadcast` in `e2e`, and `TestADisputeOutlastsItsGatewayAndEveryNodesRestart` in `internal/ledger/docket`, which files during an outage of an hour.

## Cost

None beyond the docket's.
