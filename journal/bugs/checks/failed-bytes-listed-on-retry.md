# A gateway listed the bytes that it had seen fail, when they were sent again

Found by a model-run test that followed up the known weak points of checks.

## How it showed

An upload's output failed its check, and a ledger pause made the position a gap. The retry came to the same gateway, which sampled it as usual. A second cheat returned the very bytes for which the first was convicted, and they were listed.

## The cause

A failed check belonged to a position, or to an upload's number in another broadcast. The same source under any other name was new: at the same gateway, under a new numbering, or from a publisher.

## The fix

A failed check now binds the bytes. [The docket](evidence-lost.md) has the hash of each output that is disputed or was rejected, and `Review` lets only a referee make those in that channel, for a day. A gateway sees its own filings at once, with or without the ledger.

The output's hash is the key, not the source's: it needs no new field in a playlist command, and does not depend on how a retry is cut or numbered. Other wrong bytes for that source have failed no check, and meet the usual sample.

## Tests

`TestAFailedCheckOutlastsItsGatewayAndBindsTheSameBytesInAnotherBroadcast` in `e2e`, which sends the source again as a publisher, in a new broadcast.

`TestFailedBytesAreNotListedWhenThePublisherSendsTheirSourceAgain` and `TestFailedBytesAreNotListedUnderANewNumbering`, also in `e2e`, send it at the publisher's next position and as an upload under another number, each at the same gateway and at another.
Two colluders make it again, so a refusal would not pass. On 21d8135 all four list the very bytes that had failed.
A fifth case, an upload whose file a publisher then sends, was wrong and was dropped: its outputs are other bytes, which have failed no check.

## Cost

One lookup for each rendition that is listed.
