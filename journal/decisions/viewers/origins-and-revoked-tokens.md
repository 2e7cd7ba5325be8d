# Allowed origins go by `Vary`, and a revoked token is in its channel's record

**The problem.** A token worked on any site, and the only way to stop one viewer was to revoke the key that had signed everybody's tokens.

## Origins behind a cache

A cache gives one copy to all viewers, so a gateway's refusal does not reach those who come second.

| Option | Why not |
|---|---|
| Only `Access-Control-Allow-Origin` | A bare `<video>` ignores it |
| Put the site in the cache's key | Every channel would have a copy for each site, and anybody could bypass the cache with made-up origins |
| Have the cache ask about each site, as it does about tokens | A second lookup for every request of every channel, with its own failures in an outage |
| **`Vary: Origin, Referer, Sec-Fetch-Site`, only for such channels** | Chosen. It needs no rule in the cache, and other channels pay nothing |

I feared that `Referer` would give each page a copy. Browsers send only the origin to another site, unless the page asks for more.
nginx before 1.23 reads only one `Vary` line, so ours is joined to `Accept-Encoding`.

A request that names no site is let in, since a program can claim any. A browser that hides its site says `Sec-Fetch-Site: cross-site`, and is refused.

## One viewer's token

Two tokens that the ledger made in the same second were the same bytes, so each now has a random `jti`.

A revocation could be in the account's record, beside the signing keys. But a change there is ordered to the playlist of each of the account's channels, so one viewer would cost 6,000 commits. In the channel's record it costs one.

Its mark is a hash of the token's header and claims. I expected `%0A` in a signature to give another spelling of a valid token, since Go's base64 skips line breaks. The JWT library refuses one at the end, but the mark does not rely on that.

Both changes raise the channel's access version, and wait for gateways, as a turn to private does. A gateway that is behind that version answers 503.
