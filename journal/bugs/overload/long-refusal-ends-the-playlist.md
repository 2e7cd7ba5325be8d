# A refusal of a minute ended the playlist of a connected encoder

**Found by** an outside test, with real ffmpeg by RTMP, SRT and upload.

**How it showed.** A channel of a higher priority took a gateway's memory for 80 s. From 60 s on, the refused channel's playlist had `EXT-X-ENDLIST` and no segment. Its broadcast then went on at the same URL, but stock hls.js had stopped for good.
The log then said that its last byte had come 86 s late, and to check the encoder.

**Cause.** A refused segment gives its position back, and never reaches the playlist group. So the group aged the channel as one whose encoder had gone. The log took the time between two positions for lateness.

**Fix.** A leader already hears of every sender, for standbys' sake. If one is sending, and nothing of it has been opened for 20 s, the leader commits that. The minute, the reconnect window and the last three entries then count from that word. Events, usage and the channel's place in the order are as before.
The log counts no lateness across a refusal.

| Option | Why not |
|---|---|
| Make gaps of refused segments after a while | A command for each segment, when the ledger may be what is short. The channel would count as on air, and players would have only gaps |
| Count the leader's word as a segment heard | Events would go back and forth, and the last entries would leave before new ones came |
| Use the 5 s hold of a reconnect window | A command a second for each refused channel |

**Tests.** `TestAPlaylistStaysOpenWithItsLastEntriesWhileItsSenderIsRefused`, `TestARefusedSenderThatLeavesGetsTheUsualTime`, `TestOnlyTheBroadcastsOwnSenderHoldsItsPlaylist`, `TestALeaderHoldsThePlaylistOfARefusedSender`, `TestTheTimeOfRefusedSegmentsIsNotTheEncodersLateness`.

**Cost.** A command every 20 s for each refused channel, and its last three segments stay in two gateways' memory. If its encoder then drops, the playlist ends up to 32 s later than usual.

**What is left.** The playlist still ends after 31 minutes of refusal without a break, which is as long as gateways keep those segments. `TestAPlaylistOutlastsARefusalOfOverHalfAnHour` is marked for that. Version 8 has no such hold.
