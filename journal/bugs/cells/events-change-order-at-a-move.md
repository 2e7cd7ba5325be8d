# A channel's events changed order when it moved

**Found by** three outside tests. If the webhook was down, or the old cell's gateways were, a service heard `broadcast.ended` after the new cell's `broadcast.started`, and took a live channel for ended.

**Cause.** Each playlist group has its own outbox, and a move left the channel's waiting events in the old one.

**Fix.** A Release takes the channel's starts, ends, gaps and restream events out of the outbox, and the Adopt queues them with their dates. A move that is called off puts them back. See [the decision](../../decisions/ledger/one-hand-over.md).
An emptying now keeps the waiting events of gaps and recordings too.

**Cost.** An event that was in flight at the Release can come twice, with one id. The new cell does not know of a `Retry-After` that the old one got, and tries once at once. It holds from version 9.

**Test.** `TestAStoryIsTheSameWithAHandOverAtAnyPoint`.
