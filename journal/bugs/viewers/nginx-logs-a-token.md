# The shipped nginx logged playback tokens

**Seen.** A tester sent over 8 KiB of cookies, used plain HTTP on the HTTPS port, and hung up in mid-request. Each put a valid token in the access log.

**Cause.** The log was off in the private locations. nginx refuses these requests before it chooses one.

**Fix.** The server logs only paths under `/hls/` and `/vod/`, wherever a request ends.

**Test.** `TestTheCacheLogsNoTokenOfARequestThatItRefusesUnread`.

**Cost.** The file now names its access log, since nginx cannot put a condition on an inherited one.
