# A live recording got shorter in a split

Replaced by [a lease from most nodes](../../decisions/recording/lease-from-most-nodes.md), which fixes it.

**Found by** a reading of the code, and shown in the simulation.

**Cause.** Each ledger node names owners by the recorders that it hears. If each recorder reached only another node, both had [a lease](../../decisions/recording/one-recorder-shows-the-end.md), and a viewer who changed gateway could get a playlist that was a segment shorter.

| Option | Why not |
|---|---|
| A stand-in asks the owner how far it has shown | A split may part them too |
| Commit the owners in the money group | A full archive stops that group, and must not stop recording |
| **A lease takes the views of most nodes** | Taken. Recorders already call every node twice a second, and each answer now says who is present |

A recorder that most nodes name acts as the owner, even if the node that feeds it does not. Otherwise an owner that reached only that node would leave the channel with none.
The fear was that each failover would wait for a second node. All stayed within the test's 4 s.

**Tests.** `TestALiveRecordingIsNoShorterThoughEachRecorderReachesAnotherNode`, and two more faults in `TestALiveRecordingIsNoShorterAtAnotherGateway`.

**Cost.** While no recorder has most nodes behind it, a live recording's playlist and live clips wait or get 503. So can they if the round trip to the ledger is over 0.5 s, where the limit was 0.75 s. Recording goes on in both cases.
A node of version 6 gives no view, and counts as sharing the feed's, so the fix holds once the ledger is upgraded.

On real processes, in one run each, the slowest read after a node and a recorder failed together rose from 3.4 s to 3.9.
A tester once saw a read wait 6.3 s while nodes were restarted 1.5 s apart. That did not repeat. It fits this design, since a node's view counts only 2 s after its start.

**That fix is undone, and the bug is open and marked again.** With it, an owner that stalled for 2.8 s left its recording unanswered for 4.9 to 5.4 s, in 14 of 90 runs of `TestALiveRecordingIsNoShorterAtAnotherGateway`, which allows 4 s. Probably only some nodes had taken it for absent, so that no recorder had a majority. A stall is commoner than such a split. [The patch](two-owners-in-a-split.patch) has the code.
