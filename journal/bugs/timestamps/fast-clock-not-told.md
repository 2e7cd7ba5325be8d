# "An RTMP encoder is not told that its clock is too fast" did not repeat

**Found by** a model-run test of inputs, which left no script.

**What was tried.** On 21d8135, ffmpeg sent by RTMP through a relay that printed the gateway's messages.

| The stream | The gateway said |
|---|---|
| A file without `-re`, or at four times real time | That it is a minute ahead, as a warning, after 2 and 22 s |
| Video whose clock is 10 or 90 times too fast | The same, after 8 and 4 s |
| Video and audio, 10 times too fast | That the timestamps run 10 times faster than the audio, as an error |

At 90 times, with audio, it said that the timestamps did not advance. That looked like the bug, but was true: ffmpeg takes such steps in MPEG-TS for breaks, and had sent one timestamp throughout. Made from FLV, the stream gets the right cause.

ffmpeg printed none of the warnings, which may be what was seen. It prints only an error, and stops at one. The manual now says so.

**Tests.** `TestAnRTMPEncoderIsToldThatItIsAheadOfRealTime` and `TestAnRTMPEncoderIsToldOfAClockThatIsNinetyTimesTooFast`. Neither needed a fix.
