# Silent video with one picture in a segment did not play

**Found by** a model-run test of the clients, in Chromium. `21d8135` has it too.

**How it showed.** A stream has no sound, and a picture every 2 s. Every segment was listed, and the player said "Loading" throughout. After 32 s the browser held 0.57 s. At one picture a second it played.

**Cause.** MPEG-TS gives a picture no length, so hls.js takes it from the next picture of the same segment. A lone one gets a thirtieth of a second, and the next segment is moved up to close the hole.

| Fix | Why not |
|---|---|
| The ffmpeg engine fills all slow video, as it does where there is sound | That changes the recipe, so every build becomes a new engine and every fleet must move. `source` would still not play |
| Ingest repeats a lone picture | Only a keyframe can be repeated safely, and a source's picture need not be one |
| **The player repeats it, after verifying the segment** | Built: `web/player/lonepicture.js`. A rendition's first picture is always a keyframe |

Stock hls.js is not helped: `TestHLSJSHasRoomForSilentVideoOfOnePictureASegment` is marked. [The first fix](silent-slides-never-play.patch) was built later, and passes that test.
It is not shipped, because gateways judge an output by the same rule. Those of the last release would take the new frames for wrong ones, so no network could upgrade on air. It needs a new recipe, and gateways that judge by each engine's own.

**Test.** `TestPlayerHasRoomForSilentVideoOfOnePictureASegment`.
