# A ledger node that was replaced got no evidence

Found by a model-run test of bonds and convictions.

## How it showed

A cheat was convicted. Each ledger node in turn was emptied and started again. After the third, the bond was still held, and `conviction replay` found no source.

## The cause

Evidence is outside the log, and came only from the referee and the gateway, which try for 30 s. Its files were not synced either.

## The fix

Each node looks four times a second for held convictions whose files it lacks, and fetches them from the others. The conviction's hashes vouch for them.
A worker's output may never have been kept, so the pause between tries doubles, up to an hour. The files are synced.

## Tests

`TestEvidenceOutlastsTheReplacementOfEveryNode` in `internal/ledger`.

## Cost

Three synced files on each node for each conviction. A ledger node's key may now call `GetEvidence`. At first a node [said that it was serving before it had its copies](remove-loses-conviction-evidence.md).
