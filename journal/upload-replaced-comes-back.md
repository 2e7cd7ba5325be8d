# A replaced uploader took the channel back

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** It did when its files were longer, so that its successor's numbers met its own. It also did after a stall of 16 s or more, and its old video was then listed after the new.

**Cause.** Its record won a close call only while it kept up with its successor, and lapsed after a minute.

**Fix.** The very number at which it left off is its own, however late, unless that is also the successor's next. In that tie it is known by having been refused before, or by coming on time at its old gateway, which a restart could not. See [who may take a channel](senders.md).

**What failed.** Letting any nearer record win refused a successor that had skipped one file. The transcript `senders.txt` caught that.

**Test.** The transcript `catching-up.txt`.

**Cost.** None.

**Still open.** One that stalls, and returns just as its successor reaches its number, is taken for that one moving to its gateway. Only the files' continuity counters could tell, and not every muxer carries those on. `TestAStalledUploaderThatReturnsAtItsSuccessorsNextNumberStaysOut` is marked as failing.
