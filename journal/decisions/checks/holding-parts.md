# Holding parts, so that the playlist does not show the sample

## The problem

A worker can watch the playlist. If an unchecked part appeared at once, and a checked one only after its checker's receipt,
a worker could send one honest part, see that its job is not checked, and spoil the rest.

## The design

1. **The hold.** No part is proposed until 200 ms after workers were sent its mark, checked or not. The last part is not held.
   Between segments, a channel's hold follows the times of its first copies, up to 600 ms.
2. **The look back.** A check that outlasts a hold has a referee rerun the same rendition of the previous segment.
3. **The second coin.** An output with a part past its hold, or with no next segment to look back at it, is rerun at the usual rate.
4. **The fall back.** A gateway shows whole segments for a minute if over a tenth of its checks are late, or a rerun waits 15 s.
