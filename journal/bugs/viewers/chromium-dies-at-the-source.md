# Chromium's own player died when it changed to the source

**Found by** a tester, in 3 runs of 3, live and in clips, with no fault. The last release has it too.

**Cause.** A source with B-frames is decoded earlier than it is shown, and a rung is not. So the source's first decoding time in a segment is before the rung's last in the one before. Chromium starts its parser afresh only if the picture's size changes, and otherwise stops with "Parsed buffers not in DTS sequence".

**Fix.** Its index leaves out a source that has a rung's size. To give rungs the same delay would be a new recipe, and no listing says whether a source has B-frames.

**Test.** `TestChromiumIsOfferedNoSourceOfARungsSize`.

**Cost.** That player gets the rung's bitrate at that size, even from a source with no B-frames.
