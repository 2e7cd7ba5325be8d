# A gateway that woke from a pause dropped its encoders as idle

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** After a pause of 25 s, 9 to 11 of 12 encoders that had never stopped sending were dropped.

**Cause.** The timer and the reader woke together. The reader restarted the timer, whose callback was under way, and then saw no sleep to excuse.

**Fix.** The callback compares the time awake with the limit, under the lock that a restart takes.

**Test.** `TestInputThatIsReadOnWakingBeatsTheIdleTimer`.

**Cost.** None.
