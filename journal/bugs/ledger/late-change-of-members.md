# A `ledger add` that was given up undid a later `ledger remove`

A tester's lead, shown by a test.

## How it showed

The call was still on its way when its caller gave up. Staff removed the node, and were told that it was no member. The call then arrived, and added it. A late removal likewise undid an addition.

## The cause

Changes of settings name the version of their record. Changes of members named none.

## The fix

They do now. The version is the leader's own count of such calls, and not the membership's, since removing a node that is not yet a member leaves that as it is. A call also ends any that is still running for the opposite, such as an addition whose node is copying the ledger.

At first a call was not counted if it repeated the last for that node. A tester showed that a late removal then undid a repeated addition. Every call counts now. The same tester found the same in `worker retire`: for a retired worker it left the version alone, so a late join undid it. From version 7 it moves the version.

## Tests

`TestAChangeOfMembersThatWasGivenUpDoesNotUndoALaterOne` and `TestALateRemovalDoesNotUndoARepeatedAddition`, in `internal/ledger`. `TestALateJoinDoesNotUndoARepeatedRetirement`, in `internal/ledger/money`.

## Cost

One more round trip for each command.
