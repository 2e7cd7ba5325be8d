# Whose an upload is

Replaced by [one owner and one cursor](../../decisions/ingest/upload-owner.md).

The design behind several fixes. Model-run tests of the clients found the bugs, with plain ffmpeg and no fault.

## How it showed

- An uploader that staff had ended went on air again: once another had come and gone, when its successor paused for 4 s, or at once if it had dates in its names, one picture a second or two variants.
- A restarted uploader that lost a file got 409 for the next, if its last run had stopped at that number.

## Cause

Two places each guessed whose a file was, and each saw half of the evidence. The gateway had names, addresses and timestamps, but only of the files that came to it, and only for two senders.
The playlist group saw every gateway, but only numbers, and only of the files that a gateway let through. So its record of a refused uploader went stale.

## Fix

The gateway describes every file to the group, and does as it is told. The group keeps a trail for each of the last eight uploaders, on air or not, and puts each file on the trail that it continues.
What happens to the file then depends only on that uploader's role: on air, waiting, replaced or ended. `uploaders.go`, `whose.go` and `attribute.go` have all of it, and the gateway's `senders.go` and `twins.go` are gone.

Timestamps are the main evidence. They cannot be all of it, because ffmpeg that is started twice makes the same numbers and timestamps twice. Where a file continues two trails, the group takes, in this order:

1. A name, address, clock or continuity counter that only one of them has. A mark that a sender's own files do not keep, such as a dated name, counts for nothing.
2. Being the very next file, at the same gateway. That counts for an uploader off the air only if it is still sending.
3. Real time: a file cannot come before its sender can have made it.
4. Waiting. If the file is not from the one on air, that will send its own.

A file that plainly continues the gateway's own broadcast waits only 250 ms for the answer, so an outage of the ledger still leaves gaps. Starts in older logs replay by the old rules, in `upgrade_senders.go`.

## What went wrong on the way

The seeded test found all but the last.

- With two uploaders off the air, a file that skipped a number went to the one heard last, and their trails merged. The other then looked new, and took the channel. They are now ranked by the same evidence.
- A file waited for lower numbers before the group heard of it. Behind a sender that streams its files, there is always one, so it waited for ever. It now asks first.
- Of two variants that waited for a dead encoder, whichever asked last won.
- Numbers that are the time of day never follow each other, so every such file looked like a new sender's.
- The test hung, since a goroutine that waits for a mutex stops the simulated clock.
- An existing test has a second encoder begin at just the first one's next file. That is taken for a move, so the first must be known as replaced when its own file of that number comes.

## Tests

`TestOnlyTheUploaderOnAirIsListedAndLosesNothing`, in `internal/ingest`, plays seeded stories on real gateways' upload servers and a real group, and knows who sent each file. The old design gave wrong answers in 47 of its 60 stories, and this one in none of 1,500.
In `e2e`: the four tests of `TestAnEndKeepsAnUploaderOff`, and `TestARestartedUploaderThatLosesAFileIsNotTakenForItsPast`. `TestAFirstLogOfVersion5ReplaysToEachOfItsSnapshots` has the old logs.

## Cost

Each upload is one more command in the playlist log, in place of a read, and a streamed one is two. A file that waits asks five times a second. A channel's state grows by about 100 bytes for each uploader.
The command `Attribute` is new, and a Start, its result and the snapshot have new fields, so gateways and ledger nodes must be of the same build.
An uploader that is waiting for the channel when staff end the broadcast is ended too.

## What cannot be told

An encoder that restarts and keeps both its numbers and its clock is the same uploader. One that was replaced, and returns just when and where its successor's next file is due while that one pauses, is taken for it.

## What it broke

A model-run attempt to break it found three new bugs, all with files of uneven length, which the stories lacked. The stories now have them, and also end and replace uploaders that stream.

- A streamed file's length is guessed until its end has come, and the guess was corrected only for the uploader on air. One that was ended in a long file then looked new, and came back. It is now corrected for all, and a guessed end allows any length.
- A missing file was allowed three times its neighbours' length. An uploader that was replaced in a file of 8 s, among files of 2 s, came back. A missing file may now last 10 s, as keyframes may be that far apart.
- A file that overtook a very long one began a second trail, which then competed with its own sender. That trail is now dropped. `TestALongUploadThatIsOvertakenMakesNoRivalOfItsSender` shows it.

The wider stories found one more: a second variant's first file, still waiting when the first variant started, was met as new. One story of 700 still fails. There a file waits for another sender's lower number at its gateway, while its own next file is taken at another, and gets 410.

The same attempt then found that an outage of the ledger let a refused second sender in, on 8 channels of 24. The group missed the files that the gateway took meanwhile, and the second sender's next continued that stale trail exactly.
The gateway now tells the group of those files before it asks about any other. A file that does not continue its broadcast waits for the group, and starts nothing.
My first form let a file wait 2.5 s for the group when there was a second sender, and that one's file of the same number passed it. `TestASecondSenderStaysOutThroughAnOutageOfTheLedger` shows both.
That fix also asked for unbroken continuity counters in a next file. A lone sender whose counters begin anew in each file then waited 2.5 s with its second, and a gateway that was cut off sent it away first, with no gap. `TestASegmentThatReachedACutOffGatewayHasAPlaceThoughItsEncoderMoves` failed in half of its runs. Counters now matter only where there has been a rival.

## Later

The test's stories first shared one source of randomness, so a seed did not always give the same story. They also sent the second variant later after each lost file.
That hid a change of variant: both stall together, and the second took the channel if it came first. One that has been refused before now waits 1 s for the other.

## A file that waited for another sender's

One story of the first 700 went wrong. A file that skips a number waited for every lower number at its gateway, and so for a replaced sender's files, which were streamed for 4 s each. Its own next file was taken at another gateway meanwhile, and it got 410.
It now waits only for numbers from the last that this gateway took. `TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughItMovesWhileAFileWaits` plays that story. A first file at a gateway can still wait so, since the last number there may be the other sender's.

## Still open

One story of the first 1,500 goes wrong, with or without that change. A new encoder, whose numbers are the time of day, starts 22 s after a replaced one has stopped, and its first two files get 409.
By my reading it is taken for that one: it has the same address, and 64 missing files may account for any clock in the next quarter of an hour.
The cure is to give no `byClock` across more missing files than the time since the last allows. `Attribute` is in the log, so that would change how stored logs replay, and it needs a new version of the log.
`TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughItsNumbersLeapPastAReplacedOnes` passes now.
