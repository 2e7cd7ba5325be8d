# A dead encoder's uploads took the channel from the live one

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** When a frozen gateway woke, a live RTMP encoder was fenced and lost 540 of 720 frames.

**Cause.** The first stale upload was fenced, which closed its broadcast, and the second started a new one.

**Fix.** Uploads that lay unread start nothing, and a replaced uploader stays out. See [the rule for starts](../ingest/senders.md).

**Test.** `TestUploadsThatLayInAPausedGatewayStartNothing`.

**Cost.** It is given with that design.
