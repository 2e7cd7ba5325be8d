# A source whose colour changed convicted nobody

**Found by** a model-run trial of [the search for holes](sound-sources-convict-nobody.md) on ffmpeg 9.

**How it showed.** A signed segment had a second keyframe with another colour matrix or range. It was accepted, and on ffmpeg 9 the referee found it in doubt, so a cheat kept its bond on it.

**Cause.** ffmpeg 9 reports such a change as it reports a new size, and a referee rightly convicts nobody where its filters were set up for another picture. The door refused a new size, but not a new matrix or range.
The renditions were wrong too, since all of a segment is tagged as its first picture is.

**Fix.** The door refuses it by name, on every engine. Gateways and `tombola publish` cut at such a keyframe, so their segments are not refused. The recipe did not change.

I had believed that they already cut at every such change. But a track that says nothing of its range, and then says "limited", has changed for ffmpeg and had not for them. They now cut there too.
New primaries, another transfer and another place for chroma leave no doubt on 5.1.9 or 9.0.2, and are still accepted.

**Test.** `TestAChangeOfColourIsRefusedOrLeavesNoDoubt`, in `internal/worker/engine`. Without the fix it fails on ffmpeg 9 for the doubt, and on 5.1 because nothing is refused.

**Cost.** A publisher of one's own must begin a new segment where the matrix or range changes. An older `tombola publish` has one segment refused, if its encoder begins or ceases to state a limited range in mid-segment, and changes nothing else.
