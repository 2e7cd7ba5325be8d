# Some failed writes ended a ledger node with a stack trace

Found by reading, and left as a known weakness.

## How it showed

A node that could not write Pebble's manifest, or close a log, ended in a panic, without the advice to free some space.

## The cause

Pebble panics for the first on a goroutine of its own, and for the second without a mutex that it then unlocks. Neither can be recovered.

## The fix

The node's logger and file system report the error and never return to Pebble. That had been turned down because it could hang a shutdown, so a shutdown now stops waiting when the store fails.

## Test

`TestADiskThatFillsBetweenLogsSaysSo`, in `internal/raft/storage`.

## Cost

None.
