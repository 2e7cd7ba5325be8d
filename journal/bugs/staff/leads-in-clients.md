# Leads from the tests of clients

A model-run test of the clients left these as leads, with no scripts. Those that were bugs have pages of their own: [an ended uploader](../uploads/ended-uploader-goes-on.md), [a lone uploader's 409](../uploads/lone-uploader-fenced.md), [broadcasts without events](short-broadcast-without-events.md) and [restarts under a cap](../ingest/burst-takes-channel.md). No code was changed for these:

| Lead | What was found |
|---|---|
| Uploads make segments of 2.44 s | Shown with ffmpeg's `hls` muxer and twelve lengths of file. The longest segment had 2.48 s, and a file of 2.5 s is cut in two. Each rounds to the target duration of 2 s, and to cut sooner would leave a segment of one or two frames. The manual had only the figure for streams |
| `ENDLIST` comes 3.3 s after a rotation | By reading, the sender is refused at its segment's end, and the playlist is closed 3 s after the gateway has heard. A wait of 2 s was written and taken back: the end would race the refusal of the last segment, and could take that one's gap away. The manual now gives both times |
| Behind nginx, a frozen gateway stalls viewers for 7 s | [Shown, and fixed](../viewers/frozen-gateway-behind-the-cache.md) for all but blocking reloads |
