# A new ledger's last node told staff to move folders away

Found in the logs of a test that was run 24 times at once on one core.

## How it showed

Three nodes were created and started, with no restore. One logged that it held "another history" than the other two, and that unwanted folders should be moved away. Its health check said the same. A moment later it joined by itself.

## The cause

Two of three nodes name the history with their own tokens. The third has a token that is not in the name, and takes the name once it has heard most of the members. Until then, `Strangers` compared its lone token with the name, and found none in common.

## The fix

A folder with no name yet is not apart from a node that holds nothing, and says that it is recovering.

The first fix passed over every node of the same origin. A model-run attempt to break it restored one backup a second time, on one node. That node could never take the old name, and no longer said why it waited.

## Test

`TestAFoundingNodeThatStartsLateCallsNobodyAStranger` and `TestASecondRestoreOnOneNodeNamesTheNodeThatMissedIt`, in `internal/raft`. The first guess was that this could also happen once the ledger held money, and so lead staff to wipe it. It cannot: a new ledger commits nothing until all of its first members have answered.

## Cost

After a restore, the last node to start cannot tell the others from nodes of an earlier restore of that backup. It names them until it has heard most of them.
