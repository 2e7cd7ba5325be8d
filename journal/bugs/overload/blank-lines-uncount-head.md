# Two empty lines switched the count of a head's lines off

**Found by** a model-run attempt to break [the limit on a head's lines](../ledger/long-heads-on-node-ports.md).

**How it showed.** After a POST and two empty lines, a head of 2,700 lines was answered. 700 unfinished ones took a gateway of 128 MB to 168 MiB, past its bound.

**Cause.** net/http passes over empty lines after a POST. The counter took the first for the request line, and the second for the head's end.

**Fix.** It passes over them too.

**Test.** `TestOnlyAHeadsLinesAreLimited`, in `internal/transport/connlimit`.

**Cost.** None.
