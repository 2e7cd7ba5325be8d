# Gateways served video that they knew to be wrong

**Found by** a tester, in two ways. A verdict came while the ledger had no quorum, and both gateways served the refuted bytes for all 45 s of the outage.
And with the ledger up, a gateway that nobody asked for a playlist served them for 9.5 s after another said 410.

**Cause.** A gateway only passed a verdict on to the playlist group, and served by that group's view. It refreshed an old view only if that still had parts.

**Fix.** A gateway keeps each channel's newest 512 refuted outputs. It judges each segment, part and live thumbnail by its view with those applied, by the same rule as the group (`View.Withdrawing`).
For a verdict that it has missed, it refreshes any view that is over a second old. It also no longer logs a withdrawal that the group refused as done.

**Tests.** `TestAVerdictInAnOutageWithdrawsAPlainChannelsVideoAtOnceAndThenFromItsRecording` on real processes, and the two in `hls/refuted_test.go`.

**Cost.** A request for a segment reads the channel's view if nothing has for a second, on every channel now. In an outage of the ledger it can wait 250 ms for that.
Recorders hear of verdicts only from the ledger. So they serve the video for the first seconds of an outage, until gateways stop serving recordings.
