# Caches kept withdrawn video

**Found by** a tester. Through the shipped nginx, withdrawn parts lasted 61 s. Wholes, recorded segments and MP4s were still served at 75 s, when the run ended.

**Cause.** Gateways told caches to keep a part for a minute, a recorded file for ten, and a live segment for a day, though a rerun could still be open. HTTP has no way to call an answer back.

**Fix.** Parts, and segments that were shown in parts, are kept for 2 s. So are a low-latency channel's recorded segments, clips, thumbnails and ready playlists.
At first that held for only two minutes, and then for 25 hours. But a dispute waits for a referee without limit.
Other live segments are kept for a minute, which is longer than they are listed.

**Tests.** `TestAVerdictThatTheLedgerLacksWithdrawsAllThatItSpoils` and `TestCachesKeepALowLatencyChannelsRecordingBrieflyWhileAVerdictCanCome` read the headers.

**Cost.** A cache asks again every 2 s for low-latency video that viewers still want. So most reads of such a recording reach a recorder. A recording's head says whether it was shown in parts, so that holds after low latency is turned off.
