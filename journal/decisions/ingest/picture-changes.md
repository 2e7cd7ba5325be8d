# A picture may not change inside a segment

**The problem.** The engine sets its filters up from a source's first frame, and prices, credit and caps go by that frame too. A gateway's segmenter always cuts at a new picture,
but a publisher signs what it likes. With a smaller picture after the first, four runs of ffmpeg 5.1 gave different bytes or crashed, in four cases of four (turned or interlaced, and smaller in size, chroma or depth).
Any broadcaster could so have honest workers convicted. With a larger one, 2160p was decoded at the price of 64x36.

| Option | Verdict |
|---|---|
| Let ffmpeg rebuild its filters | The price is still wrong, and the filters' frame counts start again, so pre-roll and caps break |
| Read only the units before each frame's first slice, as the segmenter does | Nearly free, and unsound: a decoder finds a start code anywhere, so a parameter set can hide behind a slice |
| Refuse any second sequence parameter set that differs | Refuses real encoders. Some send an unused second set, and some change only the buffer model when their bitrate adapts |
| **Search every byte, and refuse a slice that could use another layout** | Chosen |

`h26x.Watch` does not model what a decoder does with a set that it cannot parse, or with a picture set whose sequence is replaced, since versions differ.
An id that has once stood for another layout, or for something unreadable, is taken to do so for the rest of the segment.

The same check closes two neighbours. A crop can hide a 4096x4096 picture behind 64x36, so it may hide 256 pixels a side at most. And 16 references of a large 4:4:4 picture need more memory than a worker's limit,
which ffmpeg reports as damage, so (references + 13) × a picture's bytes must fit 1 GiB.

**Durations.** Refusing frames that span more than 1.1 times the stated duration was proposed, to stop a publisher from understating it. Honest segmenters, the released one too, overrun by up to 500 ms after a pause.
So the limit of 1 s stays, now for each chunk as well, and `Expectation.WorkMs` gives the duration by the timestamps for prices.
