# What a cut-off gateway held is not kept if its encoder has moved

It was found by an outside check of the promises.

**Seen.** A gateway with RTMP encoders on its own port was cut off from all nodes for 9 s. It sent them away after 5 s, and they began new broadcasts elsewhere.
In two runs, 24 of the 25 whole segments that were never listed were not kept. `tombola_ingest_kept_sources_total` counted none of them as lost.

**Cause.** The segments wait for the playlist group. When the cut ends, that answers `ErrFenced`, since a later broadcast has the channel.
`Flight.mayBeKept` takes that for a sender with no right to be listed, though these segments were sent before the later broadcast began.

**Fix.** The list of refusals is gone. [Every segment that is not listed is offered](../../decisions/recording/one-exit.md), and [a recorder judges it by its date](../../decisions/recording/dated-orders.md), so nobody needs to know which kind of fence it met.

**Test.** `TestASegmentThatWaitedThroughACutIsKeptThoughItsEncoderHasMoved`, which was marked.
