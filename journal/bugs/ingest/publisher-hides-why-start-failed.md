# A publisher did not say why it could not start

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** With no gateway to take it, it said only `context deadline exceeded`. One whose every segment was dropped before it was on air exited with 0.

**Cause.** The last try was cut short by the time limit, and its error replaced that of the try before. A dropped first segment was only logged.

**Fix.** A try that is cut short gives the error before it. The cause of a dropped segment goes to the encoder and the status, and is the error of a stream that never started.

**Test.** `TestACallThatRunsOutOfTimeSaysWhyItsTriesFailed` and `TestAStreamThatLayUnreadStartsNothing`.

**Cost.** None.
