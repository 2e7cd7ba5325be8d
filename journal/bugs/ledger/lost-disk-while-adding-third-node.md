# One crash and one lost disk lost fundings while a third node was added

Found by a model-run test of replacing a dead node by the guide.

## How it showed

Two nodes committed a third. The second crashed with that entry on its disk, before it heard of the commit. The first and third confirmed nine fundings, and the first lost its disk.
The first two then recovered from each other, and served without the fundings.

## The cause

A node that starts counted its answers against the newest members that were known to be committed. One answer more than needed covered the sizes next to that, except at two members, where there is no answer to spare.

## The fix

An answer also has the newest members in the log, committed or not. A node needs enough answers for each list that may be in force.

The simulator got a second shape: one to three members that change all the time, with bad disks. It caught the old code, and then three more faults of small clusters, which nobody had shown:

| Fault | Fix |
|---|---|
| The member that leaves a cluster of three acknowledged its removal and a command behind it. That command then had one copy among the two that stay, and nobody asks a removed node | Its acknowledgements stop counting at its removal |
| One of two members, on a bad disk, had voted for the third in a term that the second never saw. That term could get two leaders | A node that recovers among two members leaps 1,000 terms |
| The leader of two removed itself, and its word of the commit was lost. It could not lead, and its longer log kept it from voting, so the last member waited for ever: 11 of 4,000 seeds | Each hello says how far its node has applied, and a node without a leader commits that far |

## Tests

`TestSmallClusters`, and the scripts in `internal/raft/sim/sizes_test.go`.

## Cost

Shrinking from three nodes to two needs both that stay. `ledger remove` already refused otherwise.
