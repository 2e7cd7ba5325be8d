# A leader's wrong clock filed operators' pay under the wrong day

Found by a model-run test that moved one unchanged process's wall clock.

## How it showed

One node of three led for 35 s with its clock 400 days ahead. An operator's statement then had a row of that date, which would never have left its 92.

## The cause

[Usage had been cured](usage-under-the-wrong-hour.md) of this. Money commands still took the leader's own clock, which also dated convictions and the change log.

## The fix

They take the date that the node and its gateways agree on.

That let a gateway's wrong clock in, as a model-run attempt to break the fix found. One that had just started had heard one node, took its own word in the tie, and a leader with no other gateway took that. Usage had the same hole.
A gateway now says nothing of the date until it has heard two nodes, if there are two.

## Test

`TestALeadersWrongClockFilesNoMoneyUnderTheWrongDay`, in `internal/ledger`, and `TestAGatewayThatHasHeardOneNodeOfThreeHasNoSayInTheDate` in its `playlink`.

The first form of that test was wrong, and failed in CI. It could not set a node's clock, so it gave each node a gateway with a later date, and called that the true one. But gateways follow a leader's hint, heard a second node, and were rightly outvoted.
It passed only if a funding came in the first 50 ms, and failed 5 times of 5 with a second's wait. Now the leader's own clock is wrong, ahead and behind, and the date must stay right for a second.

## Cost

A sort of about ten numbers for each command. Nodes hear each other's clocks only through gateways, so with no gateway up, a funding still has the leader's date.
