# A replaced uploader took the channel back

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** It did when its files were longer, so that its successor's numbers met its own. It also did after a stall of 16 s or more, and its old video was then listed after the new.

**Cause.** Its record won a close call only while it kept up with its successor, and lapsed after a minute.

**Fix.** The very number at which it left off is its own, however late, unless that is also the successor's next. In that tie it is known by having been refused before, or by coming on time at its old gateway, which a restart could not. See [who may take a channel](../ingest/senders.md).

**What failed.** Letting any nearer record win refused a successor that had skipped one file. The transcript `senders.txt` caught that.

**Test.** The transcript `catching-up.txt`.

**Cost.** None.

## After a stall, at its successor's number

**Found by** a model's reading of that fix. One that stalled, and returned just as its successor reached its number, was taken for that one moving to its gateway.

**Cause.** The two requests can be the same in every way. Continuity counters were the first idea, but not every muxer carries them on.

**Fix.** What differs is what happens next: a successor that has not moved sends its own file of that number. So the start waits until that file is 1.5 s overdue, and is refused if it comes.
The test that was marked as failing asked for `fenced` at once. That would have locked a successor that did move out for 12 s, so it now asks that the start is not taken, and is `fenced` once the successor's file has come.

**The same mistake at one gateway.** A gateway forgot a sender once another had taken its place there. The first then came back with *any* higher number, if it had the same address, or with the next number under its own name, and its files went into its successor's broadcast.
A gateway now keeps the replaced sender's last file, and treats one that follows on from it as a second sender's. A first form of this refused a restarted encoder's file that had overtaken the one before it, so such a file now waits its turn first.

**At its successor's gateway.** A model-run test with competing senders then found one that was refused at its own gateway, turned to its successor's, and was taken for that one skipping a few files. The successor's next files were too late.
So a gateway asks the group about a file that skips numbers. If a replaced sender left off just there, or if this gateway has seen one replaced in the last minute, the file waits until the next in order is overdue.

Making every such file wait failed twice. It refused a lone sender's files that had overtaken its own by over 300 ms, and then those that skipped a file for good. One that follows on once the missing files have come is now taken, and with no replaced sender nothing waits.
The tests of that are `TestFilesThatOvertakeTheirOwnSendersByLongAreNotARivals`, `TestALoneSendersFileThatSkipsOneForGoodIsTaken` and `TestARecallKnowsTheNumberAtWhichAReplacedUploaderLeftOff`.

**Tests.** `TestAReplacedSenderThatTurnsToItsSuccessorsGatewayStaysOut` in `ingest`. `TestAStalledUploaderThatReturnsAtItsSuccessorsNextNumberStaysOut` in the playlist package. `TestAReplacedSenderThatReturnsFromAStallStaysOut` and `TestASenderThatRestartsLosesNothingWhenItReachesItsOldNumbers` in `ingest`.

**Cost.** One upload is listed 1.5 s late when a successor moves to its forerunner's gateway, or moves at just its number. When a restarted encoder reaches its old numbers, one upload is not transcoded while it arrives, and waits 1 s or half its length if nothing shows whose it is.

**What cannot be told.** If the successor is overdue too, whichever sends first has the channel. A gateway knows only the senders that it has seen, so one that turns to its successor's gateway with exactly the next number, from the same address, is taken for that one.
