# What a failover must lose

**The problem.** Three known issues said that a switch to a backup encoder can lose or repeat video. [An earlier entry](where-a-standby-begins.md#what-cannot-have-both) argued that none can be fixed. Before they became limits in the manual, each argument got one more attempt at refuting it.

## The proofs

They rest on three promises.

1. A segment is listed within 6 s of its last byte, or never. A segment lasts at most 2.4 s, and a switch overlaps by 1 s. So a standby that starts over 7.4 s after the channel's last frame cannot list the video that follows that frame.
2. A healthy primary stays on air.
3. No gateway decodes video.

| Limit | Proof |
|---|---|
| A dead uploader of long files | An uploader has no connection between files. So a dead one and a healthy one look the same until the next file is overdue. With files of over 7.4 s, a standby must start before then or lose video. Starting breaks 2, and waiting loses video by 1 |
| Relays with long bursts | The same, with bursts for files. A relay that has just missed its source's segment asks again after half of one, so a healthy one can be silent for 1.5 bursts |
| A primary that connects just after such a relay has died | If the relay lives, only its next burst has the video before the primary's first frame, so the primary must wait for it. If it is dead, that wait outlasts the primary's first frames by 1 |
| Encoders whose delays differ | A primary that is 4 s behind its standby sends the same bytes at the same times as one that is not, but whose camera saw everything 4 s later. The first needs an overlap of 4 s, and the second of none. Only the pictures tell them apart, which 3 rules out |

## Attempts

| Attempt | Result |
|---|---|
| Take a closed connection for an uploader's death | Not built. ffmpeg opens one for each file, and the manual tells it not to keep one. A machine that loses power closes nothing |
| Replace an uploader 1 s after its file is due, and not 10 s | Tried, below. It shrinks the loss for files of 5 and 6 s, and does not remove it |
| Let any standby that sends evenly take the channel from an uploader of long files | No video would be lost. But the backup would be on air for good, against 2. Relays are treated so, and have `-re` as a way out |
| Count the standby's 6 s from the switch | That is [a bug that was fixed](../../bugs/ingest/spares-listed-late.md). Viewers would stall for the whole wait, and stay that far behind |
| Make the first segment long enough to hold all that was missed | A playlist's target duration may not change, and every player would buffer by the longer one |
| Find the same frame in both streams by its hash, or by a timecode | Not built. It needs no decoding, but works only for two copies of one encoder's output, or for encoders that share a timecode. And with 4 s of lag, 3 s of silence put the wanted frame past its deadline anyway |

The second attempt ran in the standby's simulation, at 12 phases of the backup's segments.

| Files | Lost now | With 1 s of patience, and 0.3 s of transcoding | With 0.8 s of transcoding |
|---|---|---|---|
| 4 s | 0 | 0 | 0 |
| 5 s | 8.3 to 8.9 s | 0 | 0.3 to 0.9 s |
| 6 s | 9.3 to 9.9 s | 0.3 to 0.9 s | 1.3 to 1.9 s |

It was left out. In one of the two runs it replaced a healthy uploader whose file came 2 s late. Encoders that cut at keyframes are late by more than that whenever a keyframe is, and each false switch costs two discontinuities.
So the proof shows that video must be lost from about 6 s on. That it is lost from 4 s on, and how much, is a choice in favour of healthy uploaders.

The change was one more case in `lostAfter`, before that of other uploads:

```go
case s.Uploaded && !s.FrequentUploads && s.UploadMs > 4000 && s.UploadMs <= 6000:
	return ms(s.UploadMs) + time.Second
```

## The bounds

Each marked test became one that asserts the bound, in `internal/ingest/standby/bounds_test.go`.

| Case | Worst that was measured | Bound |
|---|---|---|
| A dead uploader of 6, 8 or 12 s files | 9.9 s lost with files of 6 s, and 12.3 s with 8 s | A file and 5 s. The manual had said a file and 3 s, which was too little |
| The primary is 2 or 4 s behind | The lag less 1 s is lost, or less 1.75 s for a relay | The same |
| The backup is 2 or 4 s behind | The lag and 1.1 s are repeated | The lag and 1.25 s |
| Relays with bursts of 6 or 10 s | 2.5 and 8.6 s lost | One burst. The known issue had said two |
| A primary just after a relay's burst of 6, 8 or 10 s | 0, 0.9 and 3.2 s lost | The burst less 6 s |

## Keeping what a failover loses

Intake now [keeps all that it does not list](../recording/one-exit.md), so I looked at keeping a standby's spare segments that are too old to list. It was not built, or measured.
It would mend the recording, and not the playlist. A spare has no position, and a recorder cannot tell it from video that the primary had listed, since the two share no timestamps. The standby would have to choose by the time of the primary's last listing, which is out by the encoders' lag.
The dead uploader's last file never left its machine, so only the backup's copy can ever be had.

The part that is a choice stays open, with the marked test `TestAFailoverFromADeadUploaderOfFiveSecondFilesLosesNoVideo`.
