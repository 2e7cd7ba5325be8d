# An upload is bought twice when its gateway pauses

**Found by** a model-run check of clients' histories, once, after a pause of 4.5 s. It showed again in one of two more runs, and was traced from that record.

**How it shows.** An encoder gave up on a paused gateway after 2.5 s, and sent the upload to another. The first woke 0.24 s later, read the request that had lain in its socket, opened the position and bought it.
A tenth of a second after that the second started a new broadcast, took the position for the retry, and bought it too.

**Cause.** A publisher's resend is for the same position of the same broadcast, so it [waits for a gateway that may have paid](bought-twice-after-a-pause.md). An upload's retry starts a new broadcast, which takes the position without that wait.

**Not fixed**, for lack of time. The start of a retry could wait as a resend does, until 2.5 s are left, and a gateway could skip an upload whose sender has hung up. A longer pause would still buy twice, as it does for a publisher. The loss is the uploads then in flight.

**Test.** `TestUploadIsBoughtOnceThoughItsGatewayPausesAndItIsSentAgain`, in `e2e`, is marked as expected to fail. It keeps the first gateway paused until the retry is answered, so that it does not depend on timing. A form that allowed the retry 3 s failed too, in 11 runs of 11.
