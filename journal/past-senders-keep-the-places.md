# Senders that have gone keep their places in a gateway's registry

Found by a model-run attempt to break [the registry's bound](channels-are-kept-for-ever.md), which caused it. It is still open, for lack of time.

## How it showed

A gateway of 128 MB had 3,000 channels, and 512 accounts had each shown it a key. Of six channels on air whose keys were rotated, four closed their playlists after 59 s, and not 3.5. No frame was lost.

## The cause

A sender's place is never given up. Once all are taken, the account with the most loses one, and that is the one on air. Its channel is then dropped and read again, so the change of key is not noticed as one.

## The fix

None yet. A place should last as long as its broadcast. The bound stays, since without it such a gateway went past its memory.

## Test

`TestSendersThatHaveGoneKeepNoPlaceFromThoseOnAir`, in `internal/gateway/registry`, is marked as failing.
