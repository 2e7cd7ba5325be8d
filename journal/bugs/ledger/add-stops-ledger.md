# `ledger add` stopped the ledger until the newcomer had its snapshot

Replaced in part by [learners](../../decisions/ledger/learners.md), which mend what is left below.

Found by a model-run test of the operator's tools. It is partly fixed.

## How it showed

Three nodes held 6,000 channels, a snapshot of 5.3 MB. One was down, and a fourth was added over 4 Mbit/s. No funding was answered for 13.5 s.
It was 12.1 s if the third node was killed just after the add, and 16.5 s when a ledger of one node grew. Once, on a busy machine, a transfer of 14 s stopped the money group for 99 s, through 13 terms. No data was lost.

## The causes

1. A newcomer votes from the moment that it is added, but acknowledges nothing until it has the snapshot. The leader's check for a majority counted it as up.
2. A snapshot went on being sent after its term had ended, though the receiver then discards it. Each new term added one more to the link.
3. The end of such a transfer was reported to Raft as the end of the present term's, so Raft sent yet another.

The last two were found by reading, as the likely cause of the 99 s. That run was not repeated.

## The fix

The check leaves the newcomer out. So an add is refused with two of three up, or three of five, and the error says to remove the dead node first, as the guide always has. A lone node is exempt, since it has no other way to grow. To repeat an add is still safe.

A transfer is closed once the sender's term has risen, and its end is not reported. It is not closed when the leader merely steps down, since the receiver still takes a snapshot of its own term, and that may be what ends the trouble.

The simulator passed 2,000 seeds of each shape.

## What is left

The ledger still stops for one transfer when it grows from one node to two, and when it loses the rest of its majority during an add.
The cure is a learner stage: the newcomer joins without a vote, and a second entry gives it one once it has caught up. A stored membership has no place for a learner, and recovery counts every member's answer, so that changes the log's format and the replica protocol.

## Tests

`TestAnAddIsRefusedIfTheMajorityWouldNeedTheNewcomer`, and `TestASnapshotEndsWithItsTerm`, which fails with either of the last two causes. `TestTheLedgerServesWhileANewcomerCopiesIt` is marked as expected to fail. All are in `internal/raft`.

`TestEveryMemberIsReplacedInTurn` added a node before it removed the dead one, which is now refused. It removes first.

## Cost

With a bare majority up, staff must start or remove a dead node before they add one, even on a fast link.
