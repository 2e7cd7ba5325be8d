# Our player's picture stepped back a frame

**Found by** a model-run test of parts, in two runs of seven. It showed again once a proxy delayed parts by 1.3 s: five of eight stalls that the player ended by a seek went back one or two frames.
To refuse parts showed nothing, since the whole segment then ends the stall with no seek.

**Cause.** When Chromium runs out of sound, its clock stops, but it shows the pictures that it has, up to 60 ms further on. The player ended the stall by seeking 1 ms past the clock.

**Cure.** It seeks 1 ms past the clock or the picture on screen, whichever is later. None of nine such seeks then stepped back.

**Test.** `TestThePictureNeverStepsBackWhenAStallEnds`.

**Cost.** Those few ms of sound are skipped, and a callback runs for each picture.

Two other sightings were not traced, and their logs were not kept: a player that was once 7.6 s behind by SRT, and one stall of 2.8 s, which stock hls.js had too.
