# A segment that was listed just after recording was turned on could be left out

A test that turned recording on, and uploaded two segments at once, now and then got no recording of two. That run was not traced. A reading of the code found this cause, and the simulation shows it.

**Cause.** An entry's time is worked out from its end, which a gateway sets by its own reading of the group's clock. That lags, so the entry could seem older than the setting.

**Fix.** Turning recording on allows for 750 ms of lag, as turning it off did. Before version 7 it does not, since only that time keeps a deleted channel's video from its namesake's recording.
The exact cure is for the playlist group to keep the position at which recording was turned on. That was not built: it makes each creation of a recorded channel wait for that group.

**Test.** `TestASegmentThatIsListedJustAfterRecordingIsTurnedOnIsRecorded`.

**Cost.** A recording may begin with a segment that was listed up to a second before the call.
