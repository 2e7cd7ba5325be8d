# A running upload was put to the auth webhook again, and refused

**Found by** a tester.

**How it showed.** A service allowed no second broadcast on a live channel, or was out of order. When an uploader's gateway restarted, every later file was refused.

**Cause.** The next owner admits an uploader before it goes on with the broadcast, for the sake of room and funds. Admission always asked the webhook.

**Fix.** It is not asked for an uploader that joins its own broadcast. Nor is it for a stream that moves.

**Test.** `TestAnUploadThatMovesIsNotPutToTheAuthWebhookAgain`, in `e2e`.

**Cost.** None.
