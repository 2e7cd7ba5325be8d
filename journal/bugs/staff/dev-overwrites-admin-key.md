# `tombola dev` overwrote a real network's admin key

Found by a model-run test of staff's tools.

## How it showed

Staff keep `admin.key` and `network.json` in the folder that `TOMBOLA_DIR` names, and `network.key` offline. `tombola dev` reads the same variable.
It made a new network in that folder, and replaced both files without a word.

## The cause

`cluster.Create` took a folder without `network.key` for an empty one, and saved its keys with the call that replaces a file.

## The fix

It refuses a folder that has any of a network's files: the three above, tokens, or the keys of accounts and operators. The first draft stopped at the three,
but `dev` also makes a token with every scope, which a real API on that folder would accept. The keys are saved with the call that never replaces.

## Test

`TestCreateLeavesAnotherNetworksFilesAlone`, in `internal/devnet/cluster`.

## Cost

None.
