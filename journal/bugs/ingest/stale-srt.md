# A woken gateway started a broadcast from a dead SRT connection

**Found by** a model-run test of leads from reading, with unchanged programs.

**How it showed.** The playlist was `new0 new1 new2 new3 old0`, and the live ffmpeg exited.

**Cause.** A broadcast that had never gone on air was flushed when its connection timed out, and that took the channel.

**Fix.** The flushed segment has lain unread, and so starts nothing. See [the rule for starts](senders.md).

**Test.** `TestAStreamThatLayUnreadStartsNothing`.

**Cost.** It is given with that design.
