# One silent connection to the auth webhook refused every broadcast

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** The gateway's one HTTP/2 connection to the webhook went silent. It refused 30 of 30 encoders in 300 s with "no answer in 2s", while the service was up.

**Cause, fix, test and cost** are those of [the publisher's silent connection](../ingest/publisher-https-dead-connection.md). The dead connection is now usually found by a ping before any broadcast needs it.
