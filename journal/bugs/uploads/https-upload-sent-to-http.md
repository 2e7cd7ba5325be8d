# An upload by HTTPS was redirected to plain HTTP

**Found by** a model-run test of access.

**How it showed.** A gateway that was stopping answered an upload by HTTPS with 307 to another's `http://` URL. The path holds the stream key.

**Cause.** The guard asked `r.TLS`. A gateway's listener takes TLS off before net/http sees it, so that was always nil. The guard's test used a made-up request, in which it was set.

**Fix.** `connlimit.BoundRequests` sets `r.TLS`, so every handler behind that listener is told the truth. RTMP asks its own connection, and a publisher goes only to the gateways that it was given.

**Test.** `TestAnUploadToARealHTTPSPortIsNeverRedirectedToPlainHTTP`, over HTTP/1.1 and HTTP/2.

**Cost.** Where `gateway.url` is `http://`, such an upload gets 503 and must try again.
