# A follower with a hung disk fired no alert

Found by a model-run test of the operator's tools, which read a node's metrics while its syncs hung.

## How it showed

`status` said that the ledger was one failure from stopping, but no rule in `deploy/alerts.yml` held.

## The cause

The node was up and had recovered, and a sync is timed only when it ends. `tombola_replica_serving` went to 0, and no rule read it.

## The fix

`TombolaLedgerNodeNotServing` pages after a minute of that.

## Test

`TestDocsAndAlertsNameOnlyMetricsThatExist` requires the rule, and that nodes export its metric. No test runs Prometheus.

## Cost

An outage of the whole ledger pages once more for each node that is up.
