# WHIP: pion for the transport, and our own receiver

**The problem.** A streamer with only a browser could not go live. A relay through MediaMTX and ffmpeg worked, at one ffmpeg for each streamer.

A first probe fed what Chromium sends to the real segmenter and engine.

| Chromium with | Result |
|---|---|
| Its own choice of codec | VP8, which the engine cannot decode |
| No requests for keyframes | One keyframe ever. The stream was refused at 52 s |
| Its default adaptation | It began at 320×180, and changed size four times in a minute |
| One packet in 500 lost for good | Frames vanished, and the engine reported no damage |

So the answer has only H.264 and Opus, and asks for a start at 2 Mbit/s. pion does ICE, DTLS, SRTP and congestion feedback. Ordering, requests for lost packets and framing are ours, in one type with no clock, since only the type that gives a packet up can know that the pictures after it are wrong. pion's sample builder skips such a loss and goes on.

## Keyframes

They are asked for on a 2 s grid of the sender's clock, early by the time that the last few took. Counting from the last keyframe would add that time to each interval. Following the segmenter's own target would feed back, since that follows the keyframes.

**I expected that to be enough, and it was not.** The segmenter ends a segment as soon as any next picture begins, where the last intervals predict a keyframe. One that was asked for is often a frame later, and the next segment must then repeat the whole GOP.

| Chromium, 720p30, a minute a run | Segments with no keyframe at their start | Frames repeated | Camera to player |
|---|---|---|---|
| A segment ends when any picture begins | 11 of 29; 7 of 30; 7 of 29 | 528; 348; 351 | 1.31; 1.33; 1.34 s |
| **Only when a keyframe begins** | 1 of 30 | 9 | 1.35 s |

## Sound

Tracks are first placed by their arrival, and then by the sender's reports, [by rules that came later](whip-sync.md). Video keeps its own clock. Sound stays unbroken, because players count samples: a 20 ms packet is dropped or repeated whenever it is 15 ms off. That one rule covers loss, silence and a microphone's drift. Resampling would be inaudible, but a drift of 100 ppm needs only one packet in 200 s.

## One port

Sessions are ICE-lite, and the offer's candidates are deleted, so nothing is ever sent to an address that has not shown the session's password. The answer's addresses come from the settings, since the systemd unit denies a list of interfaces. A [hand-over](port-hand-over.md) pins each sender to a connected socket, as for SRT.

ffmpeg 9 ignores a request for packets if a request for a keyframe shares its datagram, so each has its own. It also logs a failure to read the answer to its `DELETE`, which has taken effect. I guessed that it wanted a body there, and that changed nothing.

## Ten minutes

`go test ./e2e -run TestWHIPAtLength -whip-for 10m -timeout 1h -v` sends 720p30 to four renditions with low latency. A relay loses packets both ways. The picture flashes and the sound beeps every 4 s. For Chromium, the page times both as they leave its fake devices.

The machine had a load of 50 to 70 on 32 cores. Every run verified, and had no gap. Sound is measured over the last half minute, and was the same in all four renditions.

| Sender | Packets lost | Pictures listed | Sound is late by | Camera to player | Segments with no keyframe at their start |
|---|---|---|---|---|---|
| ffmpeg 9.0.2 | 1% | 18,000 of 18,000 | −14 ms | | 0 of 299 |
| ffmpeg 9.0.2 | 0 | none dropped | 7 ms | | 0 of 299 |
| Chromium | 1% | 17,814, none dropped | 13 ms | 1.42 s | 129 of 298 |
| Chromium | 1% | 17,793 | 19 ms | 1.39 s | 141 of 297 |
| Chromium | 0 | 17,742 | 31 ms | **2.83 s** | 122 of 297 |

The last run misses the target of 1.6 s. The load was 74 then, and the cause was not found. Short runs gave 1.31 to 1.35 s.

After Chromium's first run, the window for an early keyframe went from 500 ms to 100 ms. That gained nothing. A segment with no keyframe at its start repeats 14 frames on average. The likely cause is the keyframes that the test's flash brings about.

400 sessions that never connected took 43 MB, and were gone within 7 s. Another 100 got 429. Each of 2,000 malformed offers got 400, in a median of 29 ms.

OBS, Firefox, Safari and a link that is short of bandwidth were not tried.
