# A second audio track replaced the first

Found by a model-run test of odd inputs.

## How it showed

Uploads had two languages. The first was silent for 1.3 s at the start of one file, and the whole file played the second.

## The cause

A later track stands in for one that has had no data. Each upload had a reader of its own, and each flush cleared that knowledge, so the choice was made afresh every time. Within a stream it was never undone.

## The fix

The reader remembers the first track that has had data, and an upload hands that to the next with its program. A track that stands in gives way when an earlier one has data. It now stands in after 3 s, not 1.

## Tests

`TestTheFirstAudioTrackThatHasHadDataIsFollowed`, in `internal/media/mpegts`.

## Cost

A stream whose first audio track is dead starts 2 s later, and holds up to 384 KiB meanwhile.
