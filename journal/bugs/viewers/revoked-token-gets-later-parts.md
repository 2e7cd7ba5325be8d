# A revoked token got later parts through the cache

**Seen.** In an outside test, requests for coming parts that waited in the shipped nginx got 200, up to 3.3 s after their token's revocation had returned.

**Cause.** nginx checks the token, and then waits for the cache's lock.

**Fix.** The check of a part names it in `Tombola-Await`. The gateway waits as it would for the part, and only then judges the token. Checking twice in nginx was rejected: a location has one `auth_request`, and the cache's key needs the first check's answer.

**Test.** `TestTheCacheGivesARevokedTokenNoPartThatItHadAskedForAhead` and `TestACachesCheckOfAComingPartIsJudgedOnceThatExists`.

**Cost.** Each viewer of a private low-latency channel holds a request at a gateway until its part exists. Their fetches then meet at the lock, which nginx tries every 500 ms, so by reading they wait about 250 ms longer on average. A blocking reload that was already waiting still gets its one playlist, which opens no video.
