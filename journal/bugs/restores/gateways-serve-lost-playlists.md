# Gateways served the lost ledger's playlists

Found by the outside check of promises, and traced by a reading of the code.

## How it showed

For up to 1.5 s after a quick restore, gateways answered with playlists that the restored ledger did not have.

## The cause

Only the money group's answers told of a restore. The playlist link followed any leader whose term was no lower, kept its copy because that had the higher revision, and took the new leader's answer as proof. It also sent its open commands there.

## The fix

Heartbeats name the restore epoch, and a gateway ignores a node with another than it joined under. A node names none, and offers no group, until its money group has served and the restore has its date. Fetches from homes, and searches among gateways, name the epoch too.

## Tests

`TestAGatewayOfTheLostLedgerNeitherReadsFromTheRestoredOneNorChangesIt` and `TestARelayAnswersNoGatewayOfAnotherLedger` in `internal/ledger/playlink`, and `TestASearchTakesNoViewOfAnotherLedger` in `internal/gateway/peers`.

## Cost

Nine bytes in each heartbeat and fetch. A node that starts leads no playlist group until its money group has a leader. Nodes of version 6 name no epoch, and are trusted as before.
