# A restream put its key in the query of the server's URL

**Found by** an outside test. `rtmp://HOST/live2?backup=1/KEY` was published with an empty key.

**Cause.** The query was cut off before the last slash was looked for. A key that is all query, as in `rtmp://HOST/live/?name=a`, was lost too.

**Fix.** If the path has no slash, the key follows the last slash before any second `?`.

**Left.** In `APP/INSTANCE?a=b/c`, nothing tells a key `c` from a key whose query has a slash. It stays the second, as stored URLs need.

**Test.** `TestURLsAsServicesGiveThem`.

**Cost.** A URL with no key, and a slash in its query, is now split there, as ffmpeg splits it.
