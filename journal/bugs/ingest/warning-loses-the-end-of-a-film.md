# A warning to ffmpeg lost the last 21 to 25 s of a film

**Found by** a tester.

**How it showed.** ffmpeg sent a film by RTMP without `-re`, and exited 0. Its end was never listed, and the playlist stayed open.

**Cause.** It was told that it was being slowed, after it had closed its socket. Its system then reset the connection, and dropped what was unsent.

**Fix.** ffmpeg gets no warnings, as it already got no acknowledgements. It never printed them.

**Test.** `TestFFmpegIsSentNoWarning`.

**Cost.** None. The log and the channel's health still have each cause.
