# On "Sound only", the player missed a broadcast without sound

**Found by** a model-run test of the player, in Chromium.

**How it showed.** It said "The broadcast has ended" throughout the next one, or started over with the picture that the viewer had turned off.

**Cause.** Between broadcasts it watched one playlist for something to play. The audio's had only gaps, or was gone from the ladder.

**Fix.** In either case it reads the other playlists. If they have the new broadcast, it says that this has no sound, and goes on watching for one that has.

**A wrong first try** still started over when the audio's playlist had gone before the first picture was listed.

**Test.** `TestPlayerOnSoundOnlySaysThatTheNextBroadcastHasNone`, in Chromium.

**Cost.** Such a viewer reads each rendition's playlist once for each segment.
