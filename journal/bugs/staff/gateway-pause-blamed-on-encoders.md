# A gateway's pause was put down to its encoders

**Found by** a model-run test of the console, in a browser.

**How it showed.** A gateway with five channels was paused for 12 to 50 s. The console said "Encoder broke off" and "Check the encoder and its uplink", and called the network healthy. The longer pauses also dropped encoders that were still sending.

**Cause.** A gateway knew of its own pause only as the difference between two of a channel's decisions, and used that for one sentence of a slow segment's record. Troubles, gaps' causes, the uplink's stalls and the console knew nothing of it. The timer for a silent encoder ran on the wall's time.

**Fix.** A gateway keeps a record of when it did not run. A segment's cause reads it. So does a trouble: a broken connection, damage or a refusal in a pause or within 5 s of it gets the kind `paused`. Each channel's pulse says whether the gateway had it through a pause, and whether video has come since. The console shows `gateway paused` and names the gateway.

The timer for silence now counts only the time for which the gateway ran. Its first version lost a race: on waking, the reader restarted it just as it fired, and the encoder was dropped all the same. The test below showed that.

An encoder that crashes by itself during a pause is counted with the pause. The gateway cannot tell the two apart, and its words say only that the connection did not outlast it.

**Tests.** `TestConsoleNamesAGatewayThatWasPausedAndBlamesNoEncoder`, in Chromium. `TestAPauseIsTheCauseOfEverySegmentThatLayUnreadInIt`, `TestAConnectionThatBreaksInAPauseIsNoFaultOfTheEncoder`, and cases of `TestEachTroubleHasOneAlert`.

**Cost.** No uplink is called stalling for 30 s after a pause of 2 s.
