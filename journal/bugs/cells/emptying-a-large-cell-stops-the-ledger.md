# Emptying a cell of many channels stopped every ledger node

**Found by** an outside test, with 200,000 channels of two accounts. Every ledger node stood still for 7 s, and a channel of the healthy cell got gaps.

**Cause.** The fence changed every channel in one entry, and each change searched its account's list. The playlist groups read the active version under the money group's lock, so they waited too.

**Fix.**
- From version 9 the fence changes one record. Channels are sent to the heir 500 to an entry, with each call that rescues them. A call has at most 512 kB of handovers, as before.
- The catalog remembers each channel's place in its account's list. A cell's copy of the catalog had the same search.
- The active version is read without the lock.
- Channels that were on air are rescued first. Before, they waited behind idle ones, by name.

**Measured.** On four cores, the outside test's playlist stood still for at most 2.1 s, which is one segment, and had no gap. Emptying 100,000 channels of two accounts to the end took 47 s, with the same result.

**Cost.** A lost cell's channels show as moving only when their turn comes. The catalog has one more map, of about 40 bytes a channel.

**Test.** `TestTheWorkOfAFenceDoesNotGrowWithTheCellsChannels`.
