# Dates can stay up to a second off

**Found by** a reading of the code. If a broadcast's first segment comes 0.9 s late, every later date is 0.9 s later than its signed time.

**Cause.** Dates run on exactly by the durations, and ignore a signed time within 1 s.

| Try | Result |
|---|---|
| Move each date up to 20 ms toward its signed time | That was the first design. [Shaka Player froze for 7 s at a reconnect, and stopped where timestamps wrap](../../decisions/viewers/stock-players.md#dates-must-run-on-exactly), once one date was 1 ms from the durations before it |
| The same by 1 ms, the least that a date can show | A proxy did so for Shaka 5.3.8, through one reconnect. With steps of 1 ms and of 20, 4 players of 4 stood still and then lost 6 s of video. With none, 2 of 2 showed every second |
| Date the first segment better | It is listed before any other has come, and a listed date must not change |
| Correct it with a discontinuity | Every player then resets its decoder, and Shaka can repeat 4 s at its next change of quality |

**It stays.** Each proof has the signed time. `TestDatesComeToTheSignedTimesThoughTheFirstWasLate` is marked.
