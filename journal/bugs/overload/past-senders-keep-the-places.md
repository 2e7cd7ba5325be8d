# Senders that had gone kept their places in a gateway's registry

Found by a model-run attempt to break [the registry's bound](../staff/channels-are-kept-for-ever.md), which caused it.

## How it showed

A gateway of 128 MB had 3,000 channels, and 512 accounts had each shown it a key. Of six channels on air whose keys were rotated, four closed their playlists after 59 s, and not 3.5. No frame was lost.

## The cause

A sender's place was never given up. Once all were taken, the account with the most lost one, and that was the one on air. Its channel was then dropped and read again, so the change of key was not noticed as one.
A dropped channel also lost what had been counted against its `max_kbps`. So an owner with enough channels could push its own out, by showing the others' keys, and get a new burst each time.

## The fix

When places run out, the sender that has been silent longest loses its own, if that is over 20 s.
I first meant to stop there, but 512 accounts that show their keys within those 20 s would have done the same harm. So a channel that admission has seated is also spared, as a connection that has shown a key is on the HTTP port.
That holds for up to two channels on air for each MB of `memory_mb`, in any 20 s. A channel is now dropped only long after its last segment here, and 2 s off air pay back any burst.

Ending a place with its broadcast was not tried, since a gateway is not told when a sender moves to another.

## Tests

`TestSendersThatHaveGoneKeepNoPlaceFromThoseOnAir` and `TestSendersThatOnlyShowTheirKeysPushNoChannelOnAirOut`, in `internal/gateway/registry`, and `TestAChannelThatHasAnAdmissionSlotStaysInTheRegistry` in `internal/gateway/pipeline`.

## Cost

Two times for each channel that is held, and one more lock for each segment.
