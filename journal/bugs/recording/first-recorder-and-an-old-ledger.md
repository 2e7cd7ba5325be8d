# A network's first recorder recorded nothing until the ledger was upgraded

**Found by** a reading of [the fix](../../decisions/recording/checked-store.md) that caused it.

**Cause.** A recorder labels a new store only when a feed names none. A ledger node of version 6 gives no feed to a recorder without a label.

**Fix.** The recorder takes that node's refusal for such a feed. This can go with version 6.

**Test.** `TestANetworksFirstRecorderIsFedByALedgerOfVersion6`.

**Cost.** Such a node forgets the store when it restarts. So a recorder with no memory of its own can then label a bare mount point, as the last release's did. Once the store is mounted it refuses that one, and destroys nothing.
