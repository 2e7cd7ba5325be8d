# The shipped nginx ended viewers in an outage if one gateway was down

**Seen.** A tester stopped one gateway, and then paused the ledger. The other gateways held all six requests and answered them. Through the cache, two got 502.

**Cause.** The cache made its long last try only after a 504. nginx gives the status of its last attempt, which is 502 when the stopped gateway comes last.

**Fix.** It does so after a 502 too, for public and private video.

**Test.** `TestTheCacheWaitsOutAnOutageThoughAGatewayIsDown`.

**Cost.** When all gateways are down, each is dialled once more.
