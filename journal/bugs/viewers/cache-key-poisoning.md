# One client's odd URL was served to every viewer

**Found by** a model-run test of clients, through `deploy/nginx.conf`.

**How it showed.** One client asked for `/hls/x/%2E%2E/show/240p.m3u8`, and viewers of `show` got 404 for half of their playlists and nearly all proofs.
`?%5FHLS_msn=0` gave them a playlist up to four segments old. An upload passed through the cache in the same way.

**Cause.** nginx kept the answer under its own reading of the URL, with escapes undone and dot segments removed. It passed on the raw URL, which the gateway read otherwise.

**Fix.** Both sides, since other CDNs have no such file.

- nginx serves only a path with no escape, empty segment or dot segment. It builds one URL from that and `_HLS_msn`, which is both the key and what the gateway is asked.
- A gateway gives nothing that may be kept for a path with an escape or a capital, or for a query in which `_HLS_msn` is repeated or spelt otherwise.

Refusing odd paths under `/hls/` alone would not have done. `/watch/` let an upload through too, and nginx finds `_hls_msn` whatever its case, so a plain playlist could be kept as the answer to a blocking reload.

**Tests.** `TestTheCacheKeepsAnAnswerUnderTheURLThatTheGatewayRead` runs nginx. `TestAnOddSpellingGetsNoAnswerThatACacheMayKeep` is the gateway's side.

**Cost.** Operators must install the new file. A client that escapes a letter of a path now gets 404. Other query parameters no longer reach a gateway through the cache, and none had an effect.
