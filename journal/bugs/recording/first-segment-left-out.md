# A segment that was listed just after recording was turned on could be left out

A test that turned recording on, and uploaded two segments at once, now and then got no recording of two. That run was not traced. A reading of the code found this cause, and the simulation shows it.

**Cause.** An entry's time is worked out from its end, which a gateway sets by its own reading of the group's clock. That lags, so the entry could seem older than the setting.

**Fix.** At first, turning recording on allowed for 750 ms of lag, which [recorded too much](recorded-while-off.md). Now [the playlist group keeps the position](../../decisions/recording/recording-log.md).

**Test.** `TestASegmentThatIsListedJustAfterRecordingIsTurnedOnIsRecorded`.

**Cost.** Each creation of a recorded channel waits for that group.
