# After a restore, an open player waited for positions to catch up

**Found by** a model-run test of a restore, in Chromium.

**How it showed.** A page had watched up to position 35. The ledger was restored from a backup near position 2. A fresh page played at once, and the old one only at position 36.

**Cause.** The player waits for a position past its last, since playlists never go back. A restore is the exception.

**Fix.** While the picture stands still, it looks whether the playlist ends before its own place, with a segment that is dated after its last. Then it starts over. Without the date, a cache's old playlist would start it over too.

**Test.** `TestAnOpenPlayerGoesOnAfterARestoreHasTakenPositionsBack`, in Chromium.

**Cost.** It looks every 10 s, so it may go on that much later than a fresh page.
