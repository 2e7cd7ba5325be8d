# A reconnect window is the playlist group's, and each listing brings the setting

**The problem.** An encoder that was restarted for 4 s ended stock hls.js for good, since a clean finish wrote `EXT-X-ENDLIST`. After a drop of 75 s the playlist was empty, which is fatal too. Both were seen with ffmpeg and Chromium.

Four things had to wait together: the playlist's end, its last three entries, their bytes on two gateways, and the recording. Each had its own minute.

## How the group learns the setting

| Option | A change on air | Cost |
|---|---|---|
| In `Start` | Waits for the next broadcast | None |
| In `ChannelControl`, from the money group | At once, even while the encoder is away | A third ordered field there, its reset after a restore, and a wait in each `channel set` |
| **In each `Decide`** | From the next listing | 5 bytes in a command, only on channels with a window |

The last needs no order between two groups, and works in a cell that cannot reach the money group. A window cannot be lengthened while nothing is listed; `channel end` still closes it.

## Who keeps the bytes

| Option | Why not, or why |
|---|---|
| Hold every channel's last segments for 30 minutes | Three segments twice for each ended broadcast, also on channels with no window |
| Send the window with each copy | A new field on the link, and the bytes outstay an order to end by up to 30 minutes |
| **A holder reads the playlist before it drops a last segment** | One read for each ended broadcast, and one each 5 s in a window's later minutes. It frees the bytes when the window closes, for whatever reason |

## The recording

My first plan gave recorders the window's length. They would then have waited it out after `channel end`, and joined a later show to the recording. Instead the group says two things: the playlist is `Reconnecting`, and an entry is `Reconnected`. The first stays set from the sender's return until its first entry shows. Otherwise a recorder ends the recording in those two seconds.

## One broadcast

A returning encoder must still fence the old connection, so it gets a new number inside. Events and the API keep the first number (`announcedAs`). Proofs have the inner one.

## What is left

A dropped encoder keeps its minute under a shorter window. The log does not say whether a silent sender is gone or stalled, and a stall of 8 s must not end a playlist whose window is 5 s.
