# A second restore erased a living channel's recordings

Found by a tester.

## How it showed

An owner deleted a channel and created it again. The ledger was restored from a copy that lacked both, and the owner did both again, and recorded. A second restore, with the fuller archives, deleted the living channel, and the recorders erased its video.

## The cause

A carried deletion named its channel only by name.

## The fix

Each archived decision has the ids of the channels that have had the name, and a deletion falls only on its own. [The decision](../../decisions/ledger/carrying-decisions-over.md) has the rules.

Looking for its kin showed a case that the id does not settle. The owner may simply go on using the channel that came back. So nodes also archive each broadcast's start, and a deletion of a channel that the restored branch has used since is left to staff.

## Tests

`TestALeftOutDeletionSparesALaterChannelOfTheName`, `TestALeftOutDeletionOfAChannelThatHasBeenUsedSinceIsLeftToStaff` and `TestWhatRestoresReportHoldsAndNobodyGetsBackIn`, in `internal/ledger/money`.

## Cost

Two fields in the archive: 8 bytes for each channel that a name has had, with each decision about it, and a name for each broadcast.
