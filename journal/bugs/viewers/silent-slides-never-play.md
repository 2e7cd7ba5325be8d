# Silent video with one picture in a segment does not play

**Found by** a model-run test of the clients, in Chromium. `21d8135` has it too. It is open.

**How it shows.** A stream has no sound, and a picture every 2 s. Every segment is listed, and the player says "Loading" throughout. After 32 s the browser holds 0.57 s. At one picture a second it plays.

**Cause.** MPEG-TS gives a picture no length, so hls.js takes it from the next picture of the same segment. A lone one gets a thirtieth of a second, and the next segment is moved up to close the hole. This is from the buffer's ranges, and was not traced in hls.js.

**Why it stays.** No fix was tried. The ffmpeg engine already fills slow video to ten pictures a second, but only where there is sound. Doing so for all video changes the recipe, so every build becomes a new engine and every fleet must move, and `source` would still not play.
Ingest could repeat a lone picture, but only a keyframe can be repeated safely, and the manual says that each frame is shown once.

**Test.** `TestPlayerHasRoomForSilentVideoOfOnePictureASegment` is marked as failing.
