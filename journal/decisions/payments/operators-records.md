# What an operator can check

Two questions had no answer: "was I paid fairly?" and "was my conviction right?". Neither answer may add to a segment's wait, or tell which jobs went unchecked.

## Expected pay

The ledger knew only prizes, so bad luck and void tickets looked the same.

| Source of the figure | Verdict |
|---|---|
| The worker's ticket log | It does not know which tickets were made void, and is lost with the machine |
| The stubs that gateways lodge | The leader drops losers before the log, stubs may repeat, and they have no cause |
| Gateways report a tally for each worker | Chosen. It rides on every fifth report |

A tally first held what was earned. But a ticket is void after it is issued, perhaps in the next report, and that needed negative sums. It now holds what was issued and what was void, which only grow.
A ticket that another replaces at the true price is then a void too, under a cause of its own. Counting a book's tickets at its draw would line pay up with prizes exactly,
but a crash would lose ten minutes of them in place of ten seconds. So undrawn tickets count against luck, and the statement says so.

## Evidence

| Where it is kept | Verdict |
|---|---|
| In the money group's log | Megabytes in the log that every listing's tickets go through |
| On the referee | It has no folder, it lacks the worker's bytes, and an operator cannot reach it |
| On the gateway | Gateways keep nothing, and may be replaced at will |
| On each ledger node, beside the log | Chosen. An operator already talks to them with its own key |

No agreement is needed, because the conviction's hashes vouch for every part. The referee sends the source and its output, and the gateway the worker's. Both use connections of their own, since
a gateway's one connection to the leader carries its lodgings. The files are not synced, which would queue behind the log's syncs. A torn one fails its hash, and the reader takes that part from another node.
