# The player called a run of gaps late, once its playlist had been empty

**Found by** repeating a new browser test under load. It failed once.

**How it showed.** The workers were paused, and a gap was listed every 2 s. For 90 s the page said "The broadcast's next seconds are late", and counted none.

**Cause.** Once a playlist has been empty, the player watches it in place of hls.js, and only hls.js reported gaps. A window of 8 s can be empty for a moment before the first gap.
That moment was not seen in the failed run. A test that empties the playlist on purpose shows the same.

**Fix.** The player's own watch reports gaps too. It calls the broadcast late only once it has seen none for 6 s. Doing so at once made the sentence change between two gaps.

**Test.** `TestPlayerSaysThatGapsAreLostVideoThoughItsPlaylistWasEmpty`, in `e2e`.

**Cost.** None.
