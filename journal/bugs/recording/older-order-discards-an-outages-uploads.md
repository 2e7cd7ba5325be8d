# An outage's uploads were discarded for an order that was long over

**Found by** an outside test. With the ledger dead for 40 s, three channels lost 9, 10 and 10 of about 28 files, and nothing said so. One had been suspended and resumed. Two had new keys, and encoders whose timestamps began at one hour.

**Cause.** A gateway that has not seen an uploader listed dates its right to broadcast by its timestamps and numbers. That was before the order, so a recorder took each source for one that the order had stopped.

**Fix.** Two facts that the rule had left out:

- A file that opens the present key is from a sender that began after that key was set.
- A suspension stops no uploader once it is lifted, in the playlist group either. The ledger now lists suspensions apart from ends, and they stop only streams. What came during one is still forbidden, since no stretch of recording covers it.

I first thought of moving a sender's date up to the `resume`, at the gateway. That would also have lifted any `end` from before the suspension.

**Left.** After an `end`, a new uploader whose timestamps or numbers begin high still seems to be from before it, at a gateway that has neither seen it listed nor can ask the ledger. Only the playlist group knows which ids were ended.
The cure is to put the uploader's id in each source's header and in the history of broadcasts, so that a recorder can match them. `TestAnEndCostsNoUploadsOfALaterSenderWhoseTimestampsBeginHigh` is marked.

**Tests.** `TestAnUploaderThatHasThePresentKeyDidNotBeginBeforeIt`, `TestOnlyAnUploaderOutlastsASuspension`, and the simulation's story "an uploader that was suspended comes to a new gateway in an outage", with the one after it. The outside test now loses none.

**Cost.** One hash of the key for each kept upload of a channel that has had a new key.
