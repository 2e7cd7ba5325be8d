# A woken gateway listed old uploads after new ones

**Found by** a model-run check of recorded histories, with unchanged programs.

**How it showed.** An encoder was restarted at another gateway while its first was frozen. That one woke, listed video 12 to 22 s old, and locked the live encoder out for 20 s.

**Cause.** Any upload that found no broadcast running started one, and its higher number then made the live uploads look late.

**Fix.** Uploads that lay unread start nothing. See [the rule for starts](../ingest/senders.md).

**Test.** `TestUploadsThatLayInAPausedGatewayStartNothing`, and the transcript `senders.txt`.

**Cost.** It is given with that design.
