# A peer that was paused in mid-copy kept a node from serving

Found by a model's reading of how members change, and shown by a test.

## How it showed

A node was fetching the evidence of 20 disputes when their holder was paused. It went on saying `waiting`, though it made a majority with the third node.

## The cause

It asked for each dispute's evidence in turn, for up to 30 s, before it listed the peer again and found it silent.

## The fix

After a fetch fails, it asks the peer for a list. If that fails too, it keeps the remaining claims without their evidence, and counts the peer as out of reach. The evidence is fetched when the peer is back.

A list beside each fetch would notice sooner. But on a slow link it would wait behind the evidence, and the node would serve without that.

## Test

`TestAPeerThatIsPausedInMidCopyHoldsANodeUpForOneCall`, in `internal/ledger/docket`.

## Cost

None. Such a pause still holds the node up for 33 s.
