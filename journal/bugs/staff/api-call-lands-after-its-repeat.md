# A call that had timed out was made after its repeat

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

The API answers 503 and says that it is safe to call again. The first call still lies in a paused node's socket, or in a proxy. It is made later, and replaces the stream key that the repeat showed, or lifts a later suspension.

## The cause

A request's id makes its own copies harmless. A repeat is another request, and nothing ordered the two. Closing a connection with a reset helps only while the bytes are on the caller's machine.

## The fix

A change of an account's, channel's, engine's or worker's settings names the version of that record, and is refused with the present one if that differs. The client then sends it again, under the same id.
Only a caller that still waits can do that. So a call that was given up is made before any later change to its record, or never.

A deadline in the call was weighed. It needs clocks that agree, and rounds stand still in just the outages that delay calls.

## Test

`TestACallThatWasGivenUpDoesNotUndoLaterChanges`, in `internal/ledger`, holds a call in a proxy. `TestAChangeThatComesAfterItsRepeatIsRefused`, in `internal/ledger/money`, has each kind of change.

## Cost

Such a change takes one more round trip, and one more read of the quorum. A program that calls the ledger without the `Tombola-Version` header works as before, and is not protected.
