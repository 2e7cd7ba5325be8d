# An upgrade was finalized past a referee that was down

Found by a reading of the code.

## How it showed

After 30 s a ledger node had forgotten the referee, which came back too old to serve. So it was with a gateway, and with the only recorder once the ledger had restarted.

## The cause

Only nodes that had called lately were counted.

## The fix

Every gateway in the money group counts, absent or not. Each ledger node also notes in its folder the name of every referee and recorder that calls it. A record in the money group would be simpler, but would need the very version that is being finalized.

A tester then replaced the ledger's disks one by one, which lost the names. So each node now asks each other for its names once after it starts.

A referee or recorder that stopped before any ledger node was upgraded is still unknown. `f416694f` wrote its name nowhere, so such a network has the same files as one that never had it. It exits at its next start, and says that it must be upgraded.

## Tests

`TestAnUpgradeIsNotFinalWhileARefereeIsDown` and `TestANodeOnANewDiskLearnsOfARefereeThatIsDown`, in `internal/ledger`. `TestAnUpgradeWaitsForARefereeThatOnlyTheLastReleaseHeard` is marked.

## Cost

Staff must revoke a node that is gone for good before they finalize.
