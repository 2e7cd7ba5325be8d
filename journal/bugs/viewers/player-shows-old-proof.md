# The player showed one segment's proof while it played others

**Found by** a model-run test of the player.

**How it showed.** A viewer paused, the next broadcast began, and the viewer played on. For all 13.6 s, the page named the segment at which they had paused. Nothing unverified played.

**Cause.** The page learnt what was playing from hls.js, which says no more once it has been told to stop loading.

**Fix.** From then on, the player looks the video's time up among the segments that it gave the browser.

**Test.** `TestPlayerShowsTheProofOfWhatItPlaysThoughTheNextBroadcastHasBegun`, in `e2e`.

**Cost.** None.
