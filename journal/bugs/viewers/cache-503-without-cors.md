# A cached 503 lost its headers

**Found by** a model-run test of clients.

**How it showed.** Of six viewers that made the same blocking reload of a late channel, five got nginx's own page, with no `Access-Control-Allow-Origin`. None got `max-age=1`.

**Cause.** nginx keeps only the status of an error that it intercepts. On a hit there is no upstream header, by which `@again` knew a late channel.

**Fix.** A hit counts as late too, since no other 503 may be kept. The answer has both headers.

**Test.** The end of `TestTheCacheKeepsAnAnswerUnderTheURLThatTheGatewayRead`.

**Cost.** None.
