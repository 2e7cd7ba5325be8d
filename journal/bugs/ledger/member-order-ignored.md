# The order of `--member` was ignored

Found by a model-run test of the operator's tools.

## How it showed

With `--member paris=…,london=…,ashburn=…`, `ashburn` led every group. The guide says to put the main site first.

## The cause

The flag was a map, and the command sorted its keys.

## The fix

The flag is a list. Sorting had also hidden a slip: nodes that are given different orders would now pass the lead around for ever. So nodes that meet the same members in another order all take the one that sorts first.

Taking the order from the network file was suggested. It is the same everywhere, but it is not what the guide promises.

## Test

`TestTheOrderOfMembersSaysWhoLeads`, in `internal/ledger`.

## Cost

None. A ledger that exists keeps its order.
