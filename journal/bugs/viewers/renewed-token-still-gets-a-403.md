# A viewer whose token had been renewed still got a 403

**Found by** `TestThePackageVerifiesOnAnotherOriginInChromium`, which began to fail once gateways judged a waiting request again at each revocation.

**Cause.** A new token was used from the next request on. A live player nearly always has a reload waiting, and that still had the old one.

**Cure.** A new token has the element, and the loader for hls.js, make that request again. A segment's download goes on, since it has been authorised.

**Test.** The same, unchanged.

**Cost.** One more request at each renewal.
