# "An RTMP encoder is not told that its clock is too fast" did not repeat

**Found by** a model-run test of inputs, which left no script.

**What was tried.** On 21d8135, ffmpeg sent by RTMP through a relay that printed the gateway's messages.

| The stream | The gateway said |
|---|---|
| A file without `-re`, or at four times real time | That it is a minute ahead, as a warning, after 2 and 22 s |
| Video whose clock is 10 or 90 times too fast | The same, after 8 and 4 s |
| Video and audio, 10 times too fast | That the timestamps run 10 times faster than the audio, as an error |
| The same, 90 times | That the timestamps do not advance, as an error, which is the wrong cause |

ffmpeg printed none of the warnings, which may be what was seen. It prints only an error, and stops at one. The manual now says so.

**Test.** `TestAnRTMPEncoderIsToldThatItIsAheadOfRealTime`, since the warning had none.
