# A customer that kept changing its channel kept staff from suspending it

Found by a model-run test of the round's fixes to the ledger. [The cure of late calls](api-call-lands-after-its-repeat.md) had brought it.

## How it showed

A customer changed a setting 40 times a second. Staff were 80 ms away, and their suspension failed for 26 s.

## The cause

A change must name its record's present version, and that had moved on within each round trip.

## The fix

Once staff have been told a version, the leader has others wait until that change is made, for 2 s at most.

Letting staff's change pass over an owner's was suggested. A late one could then undo it, which is the bug that versions cure.

## Test

`TestAnOwnerCannotKeepStaffFromNamingARecordsVersion`, in `internal/ledger`.

## Cost

An owner's change can wait for one round trip of staff's.
