# A silent encoder came back on air by itself

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** An encoder fell silent, and its broadcast was announced as ended after 12 s. At 20 s its last frames were listed, which counts as a resumption.

**Cause.** A stall ended only a segment that had begun to leave. What else the cutter held was flushed when the connection was closed for its silence.

**Fix.** A stall also ends the segment of a stream that is ahead of real time. What is left after 6 s of silence is dropped, unless the encoder says that it has finished.

**Test.** `TestASilentEncodersLastFramesAreListedInTimeOrNever`.

**Cost.** The few frames that B-frames could still precede are lost with such an encoder. A relay that sends clumps over 2.5 s apart makes more short segments.
