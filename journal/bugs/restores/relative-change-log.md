# The change log was not where staff would look for it

Found by a model-run test of restores, and by reading the guide beside the unit file.

## How it showed

With `change_log: redo.jsonl`, a node that was started from another folder began a new log there. After a restore, `redo` with the configured files found nothing to do,
and a deposit that had been paid out was back.

The guide also left the log on the ledger's own disk, whose loss is the reason for a restore. Staff who moved it met `ProtectSystem=strict`, which made every other disk read-only.

## The cause

The setting was missing from the list of paths that are taken from the config file's folder, and from the list of those that `tombola dev` must not give to all nodes alike.

## The fix

It is in both lists. The guide mounts a second disk at `/srv/tombola` and puts the log there. The unit may write to it, and waits for its mount, so that a late disk does not
split the log in two. The default stays in the node's folder, since the program cannot know of a second disk.

## Test

`TestTheChangeLogIsRelativeToTheFile`, in `internal/cli/config`. The unit was not run under systemd.

## Cost

A second disk for each ledger node.
