# The player paused itself for good

**Found by** a model-run test of the clients, in Chromium.

**How it showed.** An encoder of slides restarted, so that the tracks changed twice in a row. In 8 of 20 tabs the page then said "Paused. A new broadcast has begun.", though nobody had touched it.

**Cause.** A viewer who goes back from the end of a broadcast is paused, with no `pause` event. The player told that from hls.js's own first seek by `video.played`, which it took to be empty before the start. In Chromium it sometimes is not.
Autoplay usually undid the mistake. With one picture in hand it never began, and a paused session does not move on.

**Fix.** A seek counts as the viewer's only if this session's video has run to its end.

**Cost.** None.

**Tests.** `TestPlayerTakesNoSeekOfItsOwnForTheViewersPause` gives the video that `played`, and holds its autoplay back, since the real race shows in only two tabs of five. `TestAViewerWhoGoesBackFromTheEndStaysPaused` covers what the listener is for, which had no test.
