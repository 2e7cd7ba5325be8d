# A node could be removed while another was copying its disputes

Found by a model's reading of how members change, and shown by a test.

## How it showed

`ledger remove` took out a node while a new one was still fetching evidence. The fetching stops there, and the old node may have been the last that had it.

## The cause

A change of members looks only at the log, and disputes are outside it. `ledger add` waited for them, but it can time out, and a node with an emptied folder is never added. It also stopped waiting if the new node did not answer.

## The fix

A node says when it is copying disputes, and `ledger remove` waits while any other does. `ledger add` waits for `serving`, and for nothing less.

## Test

`TestMembersChangeOnlyOnceDisputesAreCopied`, in `internal/ledger`. It is also the first test of the wait in `ledger add`.

## Cost

A removal takes up to 2 s longer if a node is silent. `GetNode` has one more field.
