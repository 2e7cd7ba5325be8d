# What a cut-off gateway held is not kept if its encoder has moved

**Open.** It was found by an outside check of the promises.

**Seen.** A gateway with RTMP encoders on its own port was cut off from all nodes for 9 s. It sent them away after 5 s, and they began new broadcasts elsewhere.
In two runs, 24 of the 25 whole segments that were never listed were not kept. `tombola_ingest_kept_sources_total` counted none of them as lost.

**Cause.** The segments wait for the playlist group. When the cut ends, that answers `ErrFenced`, since a later broadcast has the channel.
`Flight.mayBeKept` takes that for a sender with no right to be listed, though these segments were sent before the later broadcast began.

**What a cure needs.** The recorder's judge already tells such a source from one that was sent while a later broadcast was on air.
But `ErrFenced` also answers a segment that began after an `end`. If its gateway knew of that, it has the new terms, and the recorder would keep it. So the refusal cannot simply be struck from the list.
Either the group must say which kind of fence it is, or a source must carry the terms of its broadcast's start.

**Test.** `TestASegmentThatWaitedThroughACutIsKeptThoughItsEncoderHasMoved` is marked.
