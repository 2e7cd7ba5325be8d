# A clip is a recording of copied segments

A clip must outlive its recording, verify, and be an MP4 too.

| Option | Why not |
|---|---|
| Point into the recording's packs | Deleting a recording would need counts of references, or keep video that its owner deleted. Not built |
| **Copy the segments into packs of its own** | Taken. Its number has the top bit set, so serving, tokens, `verify`, export and takedowns needed no new case |

A call may reach several recorders, and each would make a clip. So one call claims an ID, and a second, which is safe to repeat, fills it. Spare claims are never shown, and the sweep removes them.
A backend that repeats its own `POST` [names it](../../bugs/recording/repeated-clip.md).

The MP4 is made once, with its index first, and gateways serve it by ranges in pieces of 1 MiB. It is made in memory, so it takes the highest rendition that fits 128 MiB.
It closes gaps. Parameter sets stay in the keyframes, and ffmpeg decodes every frame across a change of size. A change of sample rate is refused, since a track has one.

The first version lost a clip's last pictures when they were reordered. The edit list ends at the sum of the durations, before they are shown. The last sample now covers them.

A minute of a live 720p channel, 74 MB with its MP4, took 0.18 to 0.22 s in a folder and 0.48 to 0.51 s on MinIO. Each is three runs of `tombola clip create`, with the store in memory on the same machine.

## A track that begins midway

ffmpeg was seen to miss the sound of a clip whose broadcast had begun without any. The MP4 was suspected, and is right. Each clip here has 8 s of one track and then 8 s of both. ffmpeg 5.1 and 9 agree.

| The clip gains | Pictures and frames of sound in its MP4 | Read from its playlist |
|---|---|---|
| Sound | 480 and 376, with the sound from 8.0 s | 480 and none |
| Video | 240 and 752, with the video from 8.0 s | None and 752 |

ffmpeg maps a playlist's tracks once, from the first segment's table, and only warns of a later one. A longer probe does not help. To list the absent track in the earlier segments would change signed bytes, so the manual names the limit.
