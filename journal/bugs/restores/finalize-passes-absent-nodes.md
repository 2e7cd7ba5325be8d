# An upgrade was finalized past a referee that was down

Found by a reading of the code.

## How it showed

After 30 s a ledger node had forgotten the referee, which came back too old to serve. So it was with a gateway, and with the only recorder once the ledger had restarted.

## The cause

Only nodes that had called lately were counted.

## The fix

Every gateway in the money group counts, absent or not. Each ledger node also notes in its folder the name of every referee and recorder that calls it. A record in the money group would be simpler, but would need the very version that is being finalized.

A referee that has never called the leader, since that was upgraded, is still unknown.

## Tests

`TestAnUpgradeIsNotFinalWhileARefereeIsDown`, in `internal/ledger`.

## Cost

Staff must revoke a node that is gone for good before they finalize.
