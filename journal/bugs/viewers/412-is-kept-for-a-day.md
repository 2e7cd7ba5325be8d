# A segment's 412 could be cached for a day

**Seen.** A tester saw `max-age=86400` on the answer to a failed `If-Match`.

**Cause.** Go's `ServeContent` clears that header for a 416, and not for a 412.

**Fix.** A 412 is `no-store`.

**Test.** `TestNoCacheKeepsTheRefusalOfACondition`.

**Cost.** None.
