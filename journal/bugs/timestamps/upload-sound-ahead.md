# Uploads whose sound was sent ahead lost pictures

Found by a model-run test of uploaders.

## How it showed

The timestamps were in sync, but the sound came 0.7 s earlier in the multiplex, and the files were cut by bytes before each keyframe. Every file got `200 listed`. 72 of 480 pictures were never listed, and every second file made a discontinuity.

## The cause

All of an upload is listed before its answer. Sound that ran over 0.5 s past the last picture was taken for a pause of the video, so the picture was held under it. The next file's pictures were then late.

## The fix

Arrival tells the two apart: in a pause the file ends with sound alone. Otherwise the segment ends with its pictures, and carries the sound that is ahead.

A transcoder would repeat the last picture under that sound, over the next segment's time. It stops at a frame that is not kept, so the source ends with a copy of the last IDR picture.

| Option | Against it |
|---|---|
| Keep the sound for the next upload | 200 would not mean that all of the file is listed |
| Stop the repeats at the segment's duration | It changes renditions, so every build would be a new engine |

## Tests

`TestUploadsWhoseSoundIsSentAheadAreEachListedWhole` in `internal/ingest/segmenter`, and `TestUploadsWhoseSoundIsSentAheadPlay`, which decodes them, in `internal/ingest`.

## Cost

Such a source has one more keyframe, and cannot be the `source` rendition. A stream with open GOPs keeps one IDR picture in memory. In a stream that has had no IDR picture, the lead is still taken for a pause. So was one of 2 s, until [a later fix](upload-fills-time-too-soon.md).
