# Five faults of recordings that are still open

**Found by** a tester on `f416694f`, each in two or three runs with a clean control. No fix was tried, and none has a test yet.

| What happens | Cause | After the other fixes, in one run |
|---|---|---|
| One truncated pack stops its channel's later recording, listing and erasure | Every write, list and deletion begins by reading that head | The run did not end in the 170 s that it was given |
| A store that fails over to a copy 30 s older gives a `ready` recording with no gaps, though 15 of 31 segments get 503 | A recorder trusts its memory of the tip, and each write renews that | The same |
| While the folder hangs, a live recording's playlist gets no answer | Calls on a folder ignore their context | The same. Recorders that start in the hang lost 16 of 46 segments before, which was not run again |
| After a ledger node is replaced, lists fail and playback hangs | A recorder calls only the nodes of its `network.json`, so the new node knows of none | The same |
| A bucket with versioning keeps deleted video | A deletion by key only adds a marker | The run could not tell: it timed out waiting for the erasure. That is untraced, and may be new |
