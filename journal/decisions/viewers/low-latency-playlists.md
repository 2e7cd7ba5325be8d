# Low-latency playlists

**Problem.** Parts are signed, checked and committed. Stock players must be able to play them, through caches and on private channels. Released verifiers refuse any new tag, and caches that are already deployed key only on `_HLS_msn`, so today's playlists cannot change.

**Chosen.** `index.ll.m3u8` and `RENDITION.ll.m3u8` are a third form of the same view, written by the same code, behind the same authorisation.

| Question | Chosen | What lost, and why |
|---|---|---|
| A channel with no parts | `.ll` is the standard playlist, but for [a `PART-HOLD-BACK` of 6 s](../../bugs/viewers/shaka-stops-when-parts-end.md), until one of the last three segments has a part | A 404: a page would need to know the setting, and would break when a gateway falls back to whole segments. Always declaring `PART-HOLD-BACK`: a player one second behind whole segments stalls at each |
| The `source` rendition, which has no parts | Left out of the index while another picture has parts | Offering it: a player that moved up to it would stall |
| A request for a hinted part | One current read, and then a wait for the commit | Serving from the store, which has the bytes during the hold: it would show the sample, and parts that never commit |
| A hint that is late | 503 that no cache keeps | The reload's 503, kept for a second: viewers would get it for a part that has since been listed |
| Withdrawn bytes | A view with parts is read again once it is a second old, if the ledger answers in 250 ms | A read for every part: it doubles the reads, and breaks P9 in an outage |
| A channel that turns public in mid-segment | A reload waits for the whole segment | Answering at each hidden part: the playlist would not advance, and players would spin |

`tombola verify` checks every listed part, and that a segment's parts add up to it. It skips the sum where parts end in gaps, since a corrected segment differs from what was shown.

## Durations must be true

Parts were first declared at a nominal third of a second, so that `PART-TARGET` could be fixed. Shaka 5.3 then showed only the first part of each segment at 25 frames a second, and about half the time at 30 by RTMP.
It places each part by the playlist. If the part's first decoding time is 1 ms from there, it resets its buffer, which drops all up to the next keyframe. The prototype's test had missed that.

So a committed part has, for each rendition, the time of the next part's first frame. The gateway knows it from the source, since only that frame shows that a part is over.
`PART-TARGET` is 0.334, or the longest recent part of any rendition, rounded up to 40 ms: 0.36 at 25 frames a second, which adds 78 ms to a stock player's delay. A fixed target for the lowest frame rate would have added a second for everyone.

## Behind nginx

Each part leaves a gateway once, in public and in private. But a request that waits for another's answer looks for it only every 500 ms, which nginx 1.22 cannot be told to change.
The table has the ms from the first viewer's having a part to each other's. 100 viewers followed blocking reloads for 25 s, in one run each, on two cores that they shared with the network.

| | Median | p90 | p99 | nginx's open files | CPU s of nginx, and of three gateways |
|---|---|---|---|---|---|
| 10 more, straight from gateways | 2 | 6 | 10 | | |
| **As shipped** | 239 | 450 | 500 | 112 | 1.3, 2.0 |
| Reloads bypass the cache | 50 | 507 | 530 | 211 | 1.0, 2.8 |
| A reload waits 100 ms, and then asks nginx itself again, up to four times | 71 | 333 | 510 | 912 | 2.0, 2.1 |

The guess was that either would remove the wait. But viewers who wake together then ask for the part together, and wait 500 ms for that instead. A player's buffer must cover the tail, which did not move, so the plain configuration stays, and the manual gives the figure.

A second try shortened the wait for the parts themselves. 100 viewers each asked for the next part of 100 kB ahead of its time, for 10 s, from a mock gateway and without TLS. Each row was run twice, on two crowded cores. In all of them, each part left the gateway once.

| ms from a part's making to a viewer's having it | Median | p90 | p99 | nginx's CPU s |
|---|---|---|---|---|
| **One lock, as shipped** | 253, 261 | 456, 456 | 496, 494 | 0.33, 0.43 |
| Five caches in a row. The first four have `proxy_cache_lock_timeout 100ms` | 57, 57 | 100, 103 | 110, 116 | 1.25, 1.29 |
| One that asks again every 100 ms, through a second server that turns away all but one request | 51, 51 | 91, 93 | 101, 101 | 1.24, 1.23 |

So the poll is the whole of the delay, and 200 ms of it can be had back, for over three times the CPU. Neither is shipped, since a cache is there for large audiences.
Five caches hold up to eight more connections for each viewer. Asking again left 9,400 closed connections after 20 s, because nginx drops one whose error it intercepts. Either would also let any local process read private parts.

The last row's configuration:

```nginx
limit_conn_zone $uri zone=one_each:1m;
server {
    listen 127.0.0.1:8079;
    location / { limit_conn one_each 1; limit_conn_status 429; proxy_cache_key inner$uri; proxy_pass http://gateways; }
}
# In the viewers' server:
location @briefly {
    if ($request_time !~ ^0\.[0-4]) { return 504; }
    proxy_pass http://127.0.0.1:8079;
    proxy_cache_lock_timeout 100ms;
    proxy_intercept_errors on;
    error_page 429 = @briefly;
    error_page 504 = @patiently;
}
```

## The demo

With the setting on, the demo without ffmpeg had no parts, and its test passed. Its source wrote each segment at once, as the channel's health said. It now writes frame by frame, and the test waits for a part.
