# One way on air, and one way off

**The problem.** A tester showed eleven bugs of standbys. Most had one of two causes. A standby went on air by a copy of the newcomer's code, without its limits, dates and deadlines.
And only RTMP and SRT encoders took part in the reports, so every other sender had to guess who else was there.

## On air

Every segment is paced and dated as it leaves the cutter, and every stream starts by `startWith`. Only the reason for the start differs by role.
One struct for each turn on air, dropped at a refusal, was considered. Once dates ran in both roles, the nonce was the only state left to drop.

## Where a finish waits for a standby

| Option | Verdict |
|---|---|
| In the gateway's `Pipeline.End`, for 4 s | Not built. A backup that relays HLS sends up to 10 s at a time, and a call to a gateway may last only 10 s. The simulation would not have run that code either |
| A timer in the playlist group | Not built. It would outlast any process, but needs a new version, and so a second mechanism until `finalize`. It also cannot see a standby leave |
| **`Server.End`, in whichever process has the sender** | Chosen. Streams, pipes, uploads and pushes all call it. The leader dates the first word of the finish, so a publisher and its gateway share one wait of 12 s |

If that process dies during the wait, and the standby fails too, silence closes the playlist.

## Should a standby start with no new frame?

A standby acts on its cue only when a frame comes. Acting from a timer would let a relay start between its bursts. It was not built: a backup that had just been killed would then win over a living one,
and would keep open a playlist whose primary had finished. A frame is the only proof of life.
That was wrong for a relay, whose spares are too old by its next frame. It now [starts between its bursts](../../bugs/ingest/switches-of-relays-lose-video.md), unless the next is overdue.

## What is lost at a failover

The simulation now has streams, publishers, pipes, relays and uploaders, and counts every frame. Each of its twelve new tests failed on the last release. These are the worst of three seeds, with a backup that sends evenly:

| The primary | At first | After |
|---|---|---|
| A stream, whatever its failure | 0 | 0 |
| A publisher whose process dies | 1.6 s | 0, by [faster reports](../../bugs/ingest/failover-from-a-dead-publisher-loses-video.md) |
| A relay that crashes between bursts | 0.6 s | 0. The flush of its last frame had counted as a new one |
| An uploader of 14 s files that finishes | 0.55 s | 0. The missed time now counts from the file's arrival |
| A relay that falls silent, or whose process dies | 0.8 s | [0](../../bugs/ingest/switches-of-relays-lose-video.md) |

A backup with bursts of 10 s lost up to 8 s after a silent primary, and now loses none.

A dead uploader lost video until a standby could [begin in mid-segment](where-a-standby-begins.md).

The simulation also has a bare push, lost answers, and pauses. A paused process reads nothing and its calls wait, but its timers still fire.
