# An uploader whose numbers wrap is replaced by itself

**Found by** a model-run test of the clients. `21d8135` did not have it. It is open.

**How it shows.** With ffmpeg's `-segment_wrap 5`, each wrap makes a discontinuity, and the events `ended` (`replaced`) and `resumed`.
It can also lose files. With uneven keyframes, one became a gap with no fault. A pause of the gateway across a wrap lost one or two, with no gap, since a start that has lain unread is refused.

**Cause.** The playlist group takes a lower number for an overtaken file or a restart, even where its first frame follows the last file's.

**Why it stays.** The cure is for the group to count such a file as its uploader's next, and to order an uploader's files by wrap and number. `Attribute` and `Start` are in the log, so that needs a new version of it.
A gateway could add an offset to the numbers by itself. But another gateway would not know the offset, so a retry there would be listed twice.
Behind a load balancer, the two would make two uploaders of one, and keep one of them off the air. That was not built.

**Test.** `TestAnUploaderWhoseNumbersWrapKeepsItsBroadcast`, in `internal/ingest`, is marked as failing.
