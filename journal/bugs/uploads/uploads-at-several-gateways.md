# Uploads that took turns at gateways were lost in a short pause of the ledger

Replaced by [one owner and one cursor](../../decisions/ingest/upload-owner.md).

**Found by** a model-run test of the clients, as a lead. It was then shown on real processes.

**How it showed.** An uploader sent each file to the next of three gateways, as behind a plain load balancer. In a pause of 3 s, one or two files got 503, and were never listed. One that stayed with its gateway lost none.

**Cause.** Each move begins a broadcast. After the pause, two files began theirs together, and one was fenced before it had a position. Another had joined its gateway's old broadcast, since the group did not answer.
Both were told to come again, which ffmpeg never does.

**Fix.** The gateway takes such a file again by itself. The group has a file wait, for up to 1 s, while a lower one of its uploader is getting its position at another gateway.

**Test.** `TestUploadsThatTakeTurnsAtGatewaysLoseNothingInAPauseOfTheLedger`, in `internal/ingest`.

**Cost.** An uploader that moves, and drops the file that was refused a moment before, waits up to 1 s.
