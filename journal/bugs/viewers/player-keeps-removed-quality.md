# The player froze when its chosen quality left the ladder

**Found by** a model-run test of the player.

**How it showed.** A viewer had chosen a quality. The owner took that rung off the ladder, or turned `source` off, and the encoder reconnected. A minute later the page still said that the broadcast was late. A new tab played.

**Cause.** That rendition's playlist now gives 404. hls.js turns to another only on Auto, and the player took a 404 as the end of a rendition only for "Sound only".

**Fix.** It does so for any rendition that the viewer chose. It plays what it has, and a new session reads the ladder again and plays on Auto. The choice is kept for when the rung returns.

I guessed that any error of a chosen playlist froze it. A test with 403 and with 503 passed without a fix, so only 404 is treated so.

**Test.** `TestPlayerGoesOnWhenItsChosenQualityLeavesTheLadder`, in `e2e`, with the top rung and the bottom one.

**Cost.** None.
