# A segment's last part was declared too short

## What was seen

A reader added up the parts of each listed segment. With ffmpeg at 5 frames a second and a keyframe every 1.8 s, 50 of 104 fell short of their segment by over 50 ms: 1.334 s for 1.4, or 1.667 s for 1.8. The bytes were right, and no player was seen to suffer.

## The cause

A part ends at the next part's first frame. The last part has no such frame, so it got its nominal length, which is at most 334 ms. That is too little when its last frame lasts past a third of a second. The tests' segments all ended on one.

## The fix

The last part ends with its segment. The same run then had no short part.
As with any other part, one that is long because its source stalled raises `PART-TARGET` while it is recent.
