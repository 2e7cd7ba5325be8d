# Uploaded slides were shown late, or got a discontinuity

**How it showed.** A slide that came at an uneven time was listed up to 0.5 s late. Slow uploads got a discontinuity before a moment of sound, and slides with B-frames got two around each file's end.

**Causes.** They had been put down to what a file's end cannot know. Printing each segment beside its input showed that they were plain bugs.

| Cause | Fix |
|---|---|
| Once a picture had been held, any next one before the segment's start counted as late, and was moved there | It is late only if it is before the held picture |
| A file's last sound could begin after its last segment's end, so that segment got no picture | The picture is held for all the sound that the segment takes |
| Among slow B-frames a file's sound ends seconds before its pictures, which was taken for a change of tracks | It is none, at any rate |
| A file's last slide was given the time that the rate suggests, though the rate was uneven | Only a steady rate is trusted |
| A slide that came long after the one before was taken for a stray | Only motion is doubted |

**Figures.** 160 clips from x264, with slides 0.3 to 3 s apart or about a second apart, and 3,672 pictures.

| | Pictures not at their time | Discontinuities without B-frames | With them |
|---|---|---|---|
| `0855db6f` | 39, by up to 500 ms | 6 | 76 |
| After | 0 | 0 | 72 |

Those that remain come in a clip's first segments, where a first file has no sound yet. That [cannot be avoided](upload-fills-time-too-soon.md) while 200 means listed.

**What failed.** A slide that comes over 0.5 s before the end of the last segment gets a discontinuity. Letting its segment be that much shorter than its pictures removed those, but workers refuse a source whose frames span more than it says that it lasts.

**Tests.** `TestUploadedSlidesThatComeAtUnevenTimesAreEachShownAtTheirTime`, `TestUploadsOfAboutAPictureASecondEndWithNoDiscontinuity` and `TestUploadsOfSlidesWithBFramesAndSoundMakeNoDiscontinuity`.
