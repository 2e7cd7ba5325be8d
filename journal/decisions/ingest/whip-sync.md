# WHIP's tracks are placed by arrival, until two reports agree

**The problem.** Each RTP track has a clock of its own. The first receiver placed a track by its first packet, and then believed any report that moved the sound by under 1 s, and no other. So [a mute](../../bugs/ingest/whip-sound-after-a-mute.md) or [a burst](../../bugs/ingest/whip-sound-after-a-burst.md) left the sound out of sync for good.

## What real senders do

Every packet and report of three senders was logged, through a mute, 10% loss, a blackout of 1 s and a take-over.

| Sender | Its sound's clock in a mute | Its reports |
|---|---|---|
| Chromium 156, `replaceTrack(null)` | Stands still | Right to 1 ms. The sound's come every 3 to 6 s. Those in the mute go on as if its clock ran |
| Chromium, `active: false` | Runs on | The same |
| ffmpeg 9.0.2 | Runs on. Its muxer holds the video for the mute, and then sends it at once | Right, every 5 s, and one before the first packet |
| GStreamer 1.22, from a file | Runs on, after one packet that the encoder had kept | **Wrong.** Their RTP time runs at twice the wall clock. The first pair put the tracks 0.79 s apart, and later ones up to 3 s. Its first second comes in a burst |

## Options

| Option | Judgement |
|---|---|
| Believe a leap once two reports agree, and nothing else | Chromium's sound would be wrong for 5 to 12 s after each mute |
| Believe the first pair of reports at once, however far it moves the sound | My first plan, for ffmpeg's burst. GStreamer's log ended it |
| The median of the last two pairs and the present place | No threshold at all, but two of GStreamer's wrong pairs in a row would move the sound |
| Only ever move a track later | Nothing is dropped, but each wrong guess would put viewers further behind for good |
| **Arrival first, and reports once each track's agree with each other** | Chosen |

## The rules

- A track's packets are held for its first 150 ms, and the least delayed one is put at its time of arrival. A burst has come by then, and its end is the present.
- Sound that pauses and then comes over 60 ms later than it did is held in the same way. It is moved by as much as it is still late, less what the video is. A stalled link delays both, and catches up.
- That is a guess, and is given back as far as the sound catches up later. My first version did not do so. Sound that was often held up alone was then moved each time, and its reports never agreed twice.
- A first pair of reports may move the sound by 1 s, on trial. If a track's second report contradicts its first, the sound goes back to where it arrived.
- A leap is believed when two reports agree on it, or one agrees with the guess. It is followed only once the other track has reported again, since a wall clock that is set leaps in both.
- If the sound must go back by 0.75 s or more, the picture is held instead. A shorter move drops sound, which health counts.

## Results

The sound's lateness in ms, in one run each, at 180p. The sender is muted at 8 s, loses 10% and then everything from 18 to 22 s, and is taken over at 26 s.

| Sender and mute | Before it | 0.5 s after it | At the end | At the end, with the old receiver |
|---|---|---|---|---|
| Chromium's fake devices, 1.6 s | 18 | 12 | −19 | −1,603 |
| Chromium, a canvas and an oscillator, 6 s | 25 | 10 | 11 | not run |
| Chromium, both tracks, 5 s | 21 | 8 | 13 | not run |
| GStreamer, 1.6 s | 20 | 14 | 14 | no picture |
| ffmpeg with x264, 5 s | −1 | 0 | 0 | −6, with a mute of 1.6 s |

With the later fixes too, and mutes of 1.6 s, Chromium's canvas ended at 9 ms, GStreamer at 15 and ffmpeg at −3.

One run with the fake devices and a mute of 12 s, on a machine with a load of about 80, went from 17 to −56 ms. Its pictures' own numbers had fallen 67 ms behind their timestamps in two steps, while its reports held to within 11 ms. So the fake camera had slipped, and the canvas is the better source.

**Cost.** A broadcast's first frame is 150 ms later, and so is the first sound after a mute or a stall. Sound is moved in whole packets, so it is right only to within 15 ms.

**Not covered.** A video clock that stands still is mended by reports alone. A mute of 60 ms or less is too, within about 12 s.
