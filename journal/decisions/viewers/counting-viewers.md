# Counting viewers

A channel's audience is the number of times that one of its segments is fetched, and a cache reports a bounded sample of those fetches.

## The problem

A platform sorts its directory by viewers. Behind a cache, a gateway sees one request for each file, whether ten people watch or a million.
The count must be within 10% in 30 s, add no Raft entry, and not make a gateway's load grow with one channel's audience. One client must not inflate it without bound.

## What is a viewer

| | Why not |
|---|---|
| A heartbeat with a random id from our player | Safari, TVs and stock hls.js would not count. An id is personal data, and a client can make up any number |
| Addresses, with the browser's name | An office behind one NAT is one viewer |
| A session id in each playlist's URLs | Every viewer would have a playlist of their own, which no cache can share |
| The rate of requests | A player fetches three segments as it joins, and low latency has twelve times the requests |
| **Fetches of one segment** | Chosen. Every player fetches each position once, whole or as parts, in one rendition |

Only every fifth position is counted. The channel's count is the highest among those first fetched in the last 25 s, since the newest is incomplete and any may be a gap.

## Getting past the cache

| | Requests at the gateway | Why not |
|---|---|---|
| Mirror each fetch | One for each viewer | Grows with the audience |
| Mirror a fixed share | That share | 1% gives nothing for 50 viewers, and 1,000 a second for a million |
| HyperLogLog, with the cache dropping repeats | About 1,024 × log₂(viewers / 1,024), and a cache file for each | A client chooses its own rank, and one request can then double the count |
| Read the cache's logs | None | Another program to run beside each cache |
| **Levels, which the cache absorbs** | 1,000 to 2,000 for each counted segment | Chosen |

A report's URL has a random level, which is n or more for one in 2ⁿ. The gateway takes the levels from some threshold up, and multiplies. It answers lower ones with `max-age`, so the cache answers all the rest of those.
nginx needs no module for this: `$request_id` gives the level, and `mirror` sends the report. Our player sends the same report, so its viewers are counted behind any CDN.
The two counts are kept apart and the larger is shown, so neither needs to know of the other.

A report weighs by the gateway's threshold and not by its own level, and an address has room for 100 viewers' worth. So a client adds at most 100, or a thousandth of a large audience, at each gateway.

## Where counts are added up

Gateways send theirs to every node of the money group every 3 s. Asking all gateways from the API would have kept the ledger out of it, but an owner's key cannot call gateways, and nobody would note a broadcast's peak while no API runs.
