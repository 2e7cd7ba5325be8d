# An uploader whose numbers wrap is replaced by itself

Replaced by [one owner and one cursor](../../decisions/ingest/upload-owner.md).

**Found by** a model-run test of the clients. `21d8135` did not have it.

**How it shows.** With ffmpeg's `-segment_wrap 5`, each wrap makes a discontinuity, and the events `ended` (`replaced`) and `resumed`. It also lost files, which is [a bug of its own](wrapped-numbers-lose-files.md).

**Cause.** The playlist group takes a lower number for an overtaken file or a restart, even where its first frame follows the last file's.

**Why it stays.** The cure is for the group to count such a file as its uploader's next, and to order an uploader's files by wrap and number. `Attribute` and `Start` are in the log, so that needs a new version of it.
A gateway could add an offset to the numbers by itself. But another gateway would not know the offset, so a retry there would be listed twice, which is worse.

Two ways without a new version were thought through, and not built. Letting an adjoining file follow on whatever its number is not enough: the fates, the freeing of positions, the doubts and the gateway's queue all order by number.
The group could keep the round in the high bits of each number. But a lease or a listing has no timestamps, so its round would be a guess.

**Test.** `TestAnUploaderWhoseNumbersWrapKeepsItsBroadcast`, in `internal/ingest`, passes now.
