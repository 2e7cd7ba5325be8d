# A busy ledger stayed behind after an outage

**Found by** the lab. In `many-gateways-squeezed`, a ledger that was 85% busy in calm still made gaps 30 s after its CPU came back.

**The cause.** Being behind made more work, in three ways.

- Each listing was first offered with 300 ms to live, and then with twice as long each time. A ledger that was 2 s behind committed it four times, and refused three as stale. Nothing carried that lesson to the next segment.
- A gateway with no answer for 2.5 s dropped its watches and copies. The next heartbeat ended that outage, and it fetched every playlist whole.
- Each further second of silence started the backlog's pace again.

**The fix.** An offer lives for twice the group's last answer, from 300 ms to 2.5 s. An outage keeps its watches, and only an answer ends it. A second outage keeps the backlog's progress. [The measurements](../../decisions/ledger/recovery-from-overload.md) give each part's share.

**The tests.** `TestABusyLedgerIsWholeSoonAfterAnOutage`, `TestOnlyAnAnswerEndsAnOutage`, `TestASecondOutageDoesNotUndoABacklogsProgress`, `TestACopyOutlastsAShortOutageIfTheLedgerIsKnownToBeTheSame` and `TestAnOfferIsGivenLongerOnlyWhileTheLedgerIsSlow`.

**What it costs.** An outage ends one round trip later. While the ledger is slow, a listing can be taken up on a review that is up to 2.5 s old. That was so before too, at its fourth try. No format changes.
