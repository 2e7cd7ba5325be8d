# A hung change log holds up the money group's snapshots (open)

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's reading of [the fix for a hung change log](second-disk-stops-network.md), and then shown on real processes.

## How it showed

The syncs of a lone ledger node's change log were hung, and its money log was filled with large commands. It saved no snapshot of that group. After 200 MiB a segment was still listed.
At 267 MiB the node refused every command as overloaded, and the next segment was a gap. It listed again once the disk answered. With a sound disk, 300 MiB did no harm.
How long ordinary load takes to log that much was not measured.

From reading, with three nodes and one hung disk, the others go on. It stops a network only if the disks of a majority hang, as when they share a server. It costs time, and nothing that was confirmed.

## The cause

A snapshot lets the node drop the commands before it. Until the change log has synced their lines, those commands are the only copy that outlasts a crash. So the snapshot waits for the sync, and a node takes at most 256 MiB of log behind a snapshot that is stuck.

## Why it stays

| Idea | Why not |
|---|---|
| Do not wait | A crash then loses the lines of prizes that were paid, on every node whose disk hung. A later restore would pay them again |
| Raise the bound | The log is in memory too, and the same stop comes later |
| Keep the waiting lines in the snapshot, or in a file beside it, and write them out at the next start | It would cure this. It changes what a ledger's folder holds, and the formats are fixed for this release |

## Test

`TestTheMoneyGroupSavesASnapshotThoughTheChangeLogsDiskHasHung` in `e2e`, marked as a known bug. It stops at the missing snapshot, since 267 MiB is too heavy for the suite.
