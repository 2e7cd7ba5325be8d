# A restore gave a publisher's broadcast number to another encoder

Found by a model-run test of restores.

## How it showed

A publisher held broadcast 1, which the backup lacked. A new encoder was given 1 too. Neither was fenced, and the playlist had a segment of one, 26 gaps, and the other's video.

## The cause

A publisher knows its broadcast only by number, and a restored playlist counted from the backup's.

## The fix

After a restore, gateways start broadcasts from the restore's date in milliseconds. The old publisher is then fenced like any that was replaced.

## Test

`TestEventsGetNewIDsAfterARestore`, in `e2e`.

## Cost

After a restore, a channel's `broadcast` no longer counts its broadcasts.
