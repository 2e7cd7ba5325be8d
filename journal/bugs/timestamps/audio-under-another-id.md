# Audio that the PMT listed under another id was silent

Found by a model-run test of odd inputs.

## How it showed

The PMT named one PID for the AAC, and the packets had another. The broadcast had no sound, and no cause was given. Video under the wrong id made a broadcast of sound alone.

## The cause

Packets that the PMT omits were looked at only if it listed no track of their kind.

## The fix

They are looked at until the listed track has had data. Such AAC is the last of [the audio tracks](second-audio-track-replaces-first.md), and plays. Such video is refused by name, as video that the PMT omits was.

## Tests

`audio-under-another-id.ts` and `video-under-another-id.ts` in `TestWhatFFmpegPlaysIsPlayedOrRefusedByName`.

## Cost

None.
