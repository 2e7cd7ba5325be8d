# A revoked token got parts that were made after its revocation

**Seen.** A tester asked for coming parts, and then deleted the signing key. The requests got video that was filmed up to 4 s later.

**Cause.** A request was judged again only after a wait of over 6 s, and before its wait for CPU.

**Fix.** The router notes what the gateway had heard of the channel's access, in its copy and in the playlist. Just before it writes, it judges again if that has changed, or if the token has expired. The playlist that brings a later part also brings the revocation.

**Test.** `TestABlockedRequestIsJudgedAgainIfAccessHasChangedOrItsTokenHasExpired`.

**Cost.** Two more lookups for each request. A token that expires during a blocking reload gets 403 for that reload, and not for the next.
