# On a busy machine, `tombola dev` killed a ledger node as it stopped

Found by model-run repeats of the end-to-end tests: 2 of 5 said "ledger-1: did not stop in time, and was killed".

## The cause

I took it for a hang, and stopped and started three ledger nodes 278 times without one. The times in each node's log then showed it.
`dev` gave gateways, workers and ledger nodes 8 s between them. The last gateway often drains for 7.1 s, as on `21d8135`, and the ledger's leader, which comes last, looks for an heir for 0.3 s. A busy machine used up the rest.

## The fix

The shared limit is gone. Each node still has 30 s of its own.

## Test

`TestDevPlaysPaysResumesAndLeavesNoProcess` in `e2e` showed it, but only under load. No test fails every time without the fix.

## Cost

If a node really hangs, Ctrl-C takes 30 s for each of the three stages.
