# The player never said that a broadcast had ended, if it ended in a gap

**Found by** a model-run test of the player.

**How it showed.** 45 s after the playlist had ended, the page still said "The broadcast is losing video on its way".

**Cause.** The end of a playlist replaced only one of the reasons for waiting, "late".

**Fix.** It replaces any of them.

**Test.** `TestPlayerSaysThatABroadcastHasEndedThoughItEndsInAGap`, in `e2e`.

**Cost.** None.
