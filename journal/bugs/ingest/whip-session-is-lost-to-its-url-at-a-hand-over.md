# After a hand-over, a WHIP session's URL gave 404

**Found by** an outside test, as two bugs. `DELETE` of the `Location` left the camera on air. And after `channel end`, our camera page asked there why its session had ended, took the 404 for a passing fault, and was on air again 2 s later with nobody's click.

**Cause.** The session stays in the old process, and its URL names only the port, which the new one has taken.

**Fix.** A session's id begins with a random name of its process. Once it has handed over, a process answers for its sessions on an abstract socket of that name, and any process on the machine passes a request there. So it also holds after two hand-overs, and after the successor has crashed and started again. Only a status and plain text come back, since any local user can make such a socket.

| Option | Judgement |
|---|---|
| The successor keeps its link to the predecessor, and asks that | No. It breaks when the successor dies, and needs a chain after two hand-overs |
| Pass the old process's sessions in the hand-over's state | No. Their causes come later |
| The page takes a closed session and a 404 for an order | Built, and taken out. An outside test showed that a process which stops closes its sessions in the same way, and that a balancer then sends the question elsewhere. So each rolling restart ended the broadcast for good |
| Pass requests between machines too | Not built then. An ingest process knows no other, and their ports may take only a balancer's connections. [Gateways later took that on](../../decisions/ingest/session-urls-through-gateways.md), and replaced the socket |

**Cost.** An old process stays for up to 10 s after its last session was ended, so that the sender can ask why.

**Test.** `TestASessionsURLAnswersAtTheProcessThatHasTakenOver`.
