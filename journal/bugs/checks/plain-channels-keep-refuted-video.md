# Nothing could withdraw video from a channel without parts

**Found by** a tester, along with [the doubt that came after the listing](doubted-output-is-listed.md). That way is closed. But a verdict can still come late: the dispute may be a cut-off gateway's, whose bytes colluders made again at another.

**Cause.** Only low-latency listings had result IDs, gateways ignored verdicts on other channels, and the playlist group refused those for positions that it had forgotten.

**Fix.** Every worker's rendition is listed with its ID, and from version 7 on the group takes a verdict on any position. It commits none that it can see names no listed bytes.
Of the gateways, only one that has carried the channel commits it, so the ledger's work for a cheat does not grow with their number. The lab's audit now asks for the withdrawal on every channel.

**Tests.** `TestAChannelWithoutPartsTakesAVerdictOnWhatItMayHaveListed`, and `TestAVerdictInAnOutageWithdrawsAPlainChannelsVideoAtOnceAndThenFromItsRecording`.

**Cost.** 12 bytes for each listed rendition, in the log, in views and in recordings. A verdict on a position that is undecided or forgotten costs a commit, and has recorders read that channel's clips.
What earlier releases listed has no ID, and cannot be withdrawn. To overturn a conviction does not bring its video back.
