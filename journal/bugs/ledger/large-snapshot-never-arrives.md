# A large snapshot never reached a node with an empty disk

Found by reading, and left as a known limit.

## How it showed

The stated limits do not keep a snapshot under 1 GiB: a record's transfer ids alone may take 32 MB in each direction. With a snapshot of 1,100 MiB, a new node never caught up, so no lost disk could have been replaced.
A snapshot of any size that took over two minutes to cross did the same.

## The cause

It was sent as one frame, which has a largest size, and under one timeout.

## The fix

It crosses in parts of 256 KiB, and the timeout is for each part.

## Test

`TestANodeWithAnEmptyDiskGetsASnapshotHoweverLongThatTakes`, in `internal/raft`. The snapshot of 1,100 MiB was tried once before the fix and once after, and is too heavy for the suite.

## Cost

The protocol between ledger nodes has one more kind of frame. The backup's format holds 4 GiB for each group. Past that it would have written a file that cannot be read, and now refuses. No test reaches that.
