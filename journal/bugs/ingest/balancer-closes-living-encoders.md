# The manual's HAProxy closed the encoders of living processes

**Found by** three testers.

**How it showed.** It did so after a pause of 1.2 s, when the successor of an ingest process crashed, when two of three gateways were down for 40 s, and when a gateway was lost together with the ledger. ffmpeg does not dial again.

**Cause.** `on-marked-down shutdown-sessions` takes a failed check for a death. A check can only say that new connections should go elsewhere. No process can tell a split from machines that died together, and a port that has been handed over speaks only for the successor.
In the third case the check was wrong too: the last gateway answered, but was unready for want of a peer.

**Fix.** The manual's configuration closes nothing for a check. With `tcp-ut`, the kernel closes a connection whose bytes have not been taken for 10 s, which is what a dead machine does. An ingest process also stays ready if the only gateway that the ledger lists answers it.
Teaching each check to tell more cases apart would have left the pause and the successor, and any split that looks like deaths.

**Test.** `TestTheBalancerKeepsTheEncodersOfAProcessThatFailsItsCheck` in `e2e`, and `TestAProcessIsUnreadyOnlyIfAnotherWouldDoBetter`. The same pause ended ffmpeg's `stream_segment` uploads; the tester's script for that now has all 30 s listed. No test has a dead machine behind `tcp-ut`.

**Cost.** An encoder notices a dead machine after 10 s, and not 1. One at an ingest process that is truly cut off stays there, as it does without a balancer, and needs a backup. A pause of over 10 s can still close a connection, once its buffers are full. A gateway that takes itself for the small side of a split still drops the encoders at its own ports, which P13 does not cover.
