# The playlist says who may watch

## The problem

Every channel was open to anyone, so a platform could sell no subscription. P12 asks that nothing listed while a channel is private is served without a valid token, by any gateway or cache.

A channel's settings are in the money group, and each gateway has a copy that is up to 250 ms old. The video comes from another Raft group. A gateway that is cut off from the money group's leader still serves new segments, for as long as the cut lasts.
So checking tokens against that copy leaks after every change, and without bound in a partition.

## Options

| Option | For | Against |
|---|---|---|
| Trust the copy | Free | Measured as a planted fault in the scenario `private`: 384 of 1,098 requests with no token were served, and 337 of 2,196 with a bad one |
| The change waits 5 s, and a copy that is older serves nothing | Simple | It rests on clocks, and the money group's outage would stop public viewers too |
| Read the money group for each request | Exact | A read is paced to 20 ms, and public viewers would need it too, since the gateway cannot know that they are still public |
| **Commit each change to the channel's playlist** | Exact, with no clock. Public viewers pay nothing | A request with a token reads the playlist first. A revocation writes to each of the account's private channels |

The second and third were ruled out by reading.

## The design

The path that carries suspensions to the playlist group now also carries `Access`: whether the channel is private, and the money group's version at its last change or revocation. The call returns only once that is committed.

- The group marks each entry that it shows while the channel is private. The router sends an answer without a token only if the route has said that it is `Public`, so a route that forgets fails closed.
- A token is judged only by a copy that has reached the version in the current playlist. Otherwise the gateway reads the money group, or answers 503.
- The mark stays. A rehearsal does not leak when the channel turns public: viewers without a token get the playlist from the first public entry on.
- A restore writes each channel's access into the restored playlists, and carries over a turn to private and a revocation that a hole left out.

**HS256.** Every JWT library has it without extras, and a check takes 8 µs, so no cache of verdicts is needed. With public keys a gateway could not mint tokens, but it has the video anyway.
A secret is derived from the network's key, as SRT passphrases are, so no log or backup holds one. Gateways are sent each key's secret and no root, so a revoked gateway knows no later key.

**`sub` is the `playback_id`,** and not the name, since an account can delete a channel and create another of that name. Comparing `iat` with the creation would rest on the backend's clock.

**The cache.** Private answers say `private, no-store`. The shipped nginx asks for `authorise` with each viewer's token, and shares one copy under a key of its own. It must learn how long to keep each kind of answer.
`X-Accel-Expires` on every answer would make any nginx keep it past the token's expiry, and an ordinary request header could be sent by a viewer. So the cache asks with a `Connection` option, which no proxy passes on.
Verdicts are not cached. At three requests in 2 s, a second's caching would save at most two of three, and a revocation would no longer be exact.

## What it costs

1,000 clients made 5,000 requests a second to one gateway of `tombola dev`. Everything shared 4 cores of a busy AMD EPYC. Three alternate runs:

| Request | Gateway CPU, µs | Median wait, ms |
|---|---|---|
| A proof, public | 58, 61, 59 | 0.3 |
| A proof, with a token | 84, 103, 91 | 4.1 to 4.5 |
| A playlist, public | 74, 69, 76 | 3.9 to 4.2 |
| A playlist, with a token | 91, 103, 94 | 8.4 to 8.8 |

The wait is one read of the playlist. Reads share their round trips, so the ledger took about 0.35 cores with a token or without one, as long as playlists were being read.
A plain reload with a token read twice in those runs. It now uses a page whose read began after the request came, which the check has just made. A test counts the reads; it was not timed again.
The check's own read stays, also behind nginx. Only a lease could replace it, and that would make a revocation rest on clocks.

1,000 viewers with their own tokens made the shipped nginx fetch a segment once. Each request still costs a gateway a check, so by arithmetic a core serves about 7,000 private viewers behind a cache.
While the ledger is out, a private viewer's requests for old segments wait too, where a public viewer's are served.

## What went wrong

- The first nginx configuration kept private answers under the public key. That was seen on reading it again; the test now asks without a token straight after each fetch with one.
- nginx runs `if ... return` before `auth_request`, so each named location that can be reached that way checks the token again.
- The publisher read the public playlists to learn which tracks were on air, and would have found none on a private channel. It now asks `/push/v2/tracks` with its stream key.
- A viewer without a token first made the gateway read the money group. A cut-off gateway then refused a channel that had turned public. It now asks the playlist.
- The test of the caches failed two runs in three: a cache still had the `index.m3u8` from before the change, within its `max-age` of 1 s. It now lets the public copies expire before it uses any token.
- A recording's request that waited out the recorders' outage was served on the check from before its wait. A live one usually waits inside the check, and is judged after, but not if the outage begins just after that.
  `Send` now authorises again any request whose check is over 6 s old, so no route can forget to. A blocking reload is within that, and costs no second read.
