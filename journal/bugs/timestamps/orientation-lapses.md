# A picture turned back after its third keyframe

Found by a model-run test of senders.

## How it showed

A stream that ffmpeg's `h264_metadata` had marked as turned was upright until its third keyframe, and then on its side for good.

## The cause

That filter writes the message behind the slice of each later keyframe. Where frames do not match PES packets one to one, it belongs to the next picture. So it was stated more than once, and never by a keyframe, and lapsed at each.

## The fix

A message that only a later picture of a GOP has stated holds for the next keyframe.

## Tests

`turned-behind-each-keyframe.ts` in `TestWhatFFmpegPlaysIsPlayedOrRefusedByName`. Its first version had one frame in each packet, and passed without the fix.

## Cost

None.
