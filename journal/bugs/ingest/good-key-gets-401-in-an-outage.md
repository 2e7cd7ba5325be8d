# A good stream key got a final 401 in the first seconds of an outage

**Found by** a tester, in 10 of 12 uploads: a channel was created, the ledger died, and its sender was told that no channel has its key. A sender stops for good at that.

**Cause.** Before it refused a key, a gateway read the ledger once more, but did not ask whether that read had succeeded. Its copy then passed for current until it was 5 s old.
So it was with a key just rotated, a channel just resumed, and an SRT passphrase.

**Fix.** Only a read that began after the request, and succeeded, can refuse for good. Otherwise the answer is 503.

**Test.** `TestAStreamKeyThatACutOffGatewayHasNotReadIsNotCalledWrong` failed in 2 of 3 runs before the fix.

**Cost.** A wrong key gets 503 for those 5 s too, as it did for the rest of an outage.
