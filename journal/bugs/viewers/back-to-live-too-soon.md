# "Back to live" led only to the recording's end, if it was pressed at once

**Found by** `TestALinkKeepsItsMomentAndItsTokenAndLeadsBackToLive` on a busy machine, where its recording had grown past 20 s.

**Cause.** A player of a recording first asks after a second whether the channel is on air. Until then it treats its viewer like one whose token opens only the recording, and the button leads to the recording's end. The viewer then stayed there, about 8 s behind.

**Fix.** The player remembers the wish, and goes to the channel once it knows that this is on air. A seek takes the wish back.

**Test.** The same one now also asks for live video as soon as the recording has loaded.
