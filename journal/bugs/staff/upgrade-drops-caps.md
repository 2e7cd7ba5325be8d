# An upgrade did not carry a channel's caps over to its account

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

The changelog says that the caps which a channel has at the upgrade count as staff's, and bind the channels that its owner creates. After an upgrade from `586289e`, the owner made a new channel with no cap.

## The cause

An account's limits are tightened when staff set a channel's. The upgrade to money format 4 made an old channel's caps its own limits, and left its account alone.

## The fix

The first command of format 5 tightens each account by its channels from before format 4. That also mends a ledger that `21d8135` upgraded. A limit that staff have given the account since stays.
One that they lifted cannot be told from one that was never set, so it comes back if an old channel that nobody has touched still has it.

## Test

`TestCapsFromBeforeAnUpgradeBindAnAccountsNewChannels`, in `internal/ledger/money`, and the released folders in `internal/ledger`.

## Cost

One pass over all channels, once.
