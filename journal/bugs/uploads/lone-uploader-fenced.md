# A lone uploader got 409 after a pause of the ledger

**Found by** a model-run test of the clients, as a lead with no script. It was then shown on real processes.

**How it showed.** Uploaders that stay with one gateway got no 409 through pauses of 2 to 25 s. Those that turn to the next gateway after a 503 or a timeout got 14, in 5 channels of 15.

**Cause.** Such a sender leaves a request waiting at several gateways. When the ledger returns, each starts a broadcast, and fences the one before. An upload in flight there was told that a later broadcast had the channel, which tells a client to stop.

**Fix.** The gateway asks the group what became of that upload, and gives that answer. If it has no place, it gets 503, or 410 once it is 6 s old. A sender that really was replaced learns so from its retry, or its next file.

The first form gave 503 however old the upload was. One uploader then retried its file 0 for 28 s, by when that looked like a restart.

It also let a replaced uploader back in. Its retry was of the file before the number that the group expected of it, and could be as near to its successor's. A test with competing senders found that. The group now knows such a retry by its bytes.

**Tests.** `TestAnUploadThatItsOwnRetryHasOvertakenIsNotToldThatItWasReplaced` in `e2e`, and `TestTheRetryOfAnUploadThatWasInFlightWhenItsSenderWasReplacedStaysOut` in the playlist package.

**Cost.** Two more requests to the group for such an upload.

**What cannot be told.** An uploader's file 0 or 1 that comes after many of its later ones is [the same request](upload-fates.md) as an encoder's that starts again, and is treated so.
