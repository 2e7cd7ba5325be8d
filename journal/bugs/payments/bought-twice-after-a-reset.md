# A segment that was sent again to the same gateway was paid for nearly twice

**Found by** a model-run check of clients' histories.

**How it showed.** A proxy closed a publisher's connection 1.8 s into a segment, and the publisher sent it again at once. Three such breaks cost 2.44 segments extra.

**Cause.** A purchase belonged to a request. When that broke, the gateway closed the segment and paid for what had come, and the repeat was a new purchase. A test even required both payments.

**Fix.** A broken request now counts as a silent sender, and keeps its workers for the same 3 s. A repeat with the same signed header takes its place. Once it has caught up, its bytes are compared with what the workers have had, and they are sent the rest.
A repeat with other bytes, or one that takes frames back, closes the first and is bought as the new segment that it is. If another gateway asks for the position meanwhile, it is [let go](bought-twice-after-a-hiccup.md) at once.

**Tests.** `TestPublisherThatReconnectsInMidSegmentPaysForOneWholeCopy`, which now requires one purchase, and `TestRepeatWithOtherBytesIsNotSplicedOntoTheFirst`, in `e2e`.

**Cost.** A publisher that hangs up for good holds its workers' credit, and a gateway's stop, for up to 3.7 s.
