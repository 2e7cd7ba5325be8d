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

Only every fifth position is counted. The channel's count is the second highest of those first fetched in the last 35 s.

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
Its downloads say so in `Accept`, and are not counted.

A report weighs by the gateway's threshold and not by its own level, and an address has room for 100 viewers' worth. So a client adds at most 100, and 0.2% of a large audience, at each gateway.

## Where counts are added up

Gateways send theirs to every node of the money group every 3 s. Asking all gateways from the API would have kept the ledger out of it, but an owner's key cannot call gateways, and nobody would note a broadcast's peak while no API runs.

## What real players changed

These ran in Chromium behind the shipped nginx, on overloaded cores, and each group started at once.

| Design | 50 of ours, in frames | 50 of hls.js | 20 of hls.js with low latency |
|---|---|---|---|
| The larger of all downloads and our player's reports. The highest segment of 25 s | 64 to 69 | 50 to 53 | 26 for 20 s, then 20 |
| Our player counts by its report alone. The higher of the newest two segments | 50 | 100 for 15 s, then 50 | 37 for 20 s, then 20 |
| **The same, and the second highest segment of 35 s** | 49 within 30 s, then 50 | 50 within 20 s | 20 within 20 s |

I had assumed that a player fetches a segment once. Short of CPU, ours gives a download up and asks again, or asks a second gateway. And hls.js fetches its first segment in the lowest rendition to measure the link, and then again.
That doubles one segment's count when a crowd joins there, as after a raid, and the peak would have kept it for 30 days.

Counting each connection once would have removed both, but also all but one of the viewers who share a proxy's connection. Ignoring fetches of older segments would have missed ffmpeg, which stays three behind.

## Large audiences

A program fetched each counted segment through nginx, 50 times from each of its addresses.

| Viewers | Shown, over 30 s | Reports that reached gateways, a second |
|---|---|---|
| 5,000 | 4,976 to 5,184 | 129 |
| 20,000 | 19,632 to 20,560 | 146 |
| 50,000 | 46,912 to 48,256 | 195 |

The last was 6% low. An address had room for 3 reports at that level, and sent 1.6 on average, so chance often took it past that. It now has room for two more.
