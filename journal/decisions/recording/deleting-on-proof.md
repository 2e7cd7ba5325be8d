# A recorder deletes only on proof

## The problem

A recorder kept one cursor for each channel, and deleted all before it. The cursor rose with the newest recording, or with another recorder's word. But a recording can pass a position without having it: after a lost cell, a move, a restore, or five minutes of waiting for a recorder.
Outside tests lost listed video by [an emptying](../../bugs/recording/emptying-destroyed-spooled-video.md) and by [moves](../../bugs/recording/move-before-the-video-was-stored.md). In each, a recorder had the only copy, and deleted it. [An earlier entry](what-can-still-be-lost.md) had called the five minutes unfixable.

## The decision

The cursor only moves a segment that the recorder holds to a second list. It leaves that in one of three ways (`recorder/passed.go` and `fate.go`):

| The store shows | Then |
|---|---|
| An entry for it that is not a lost gap | It is deleted |
| That its recording is deleted, or the ledger that its channel is | It is deleted |
| Neither | It is stored in a *late recording* |

If its recording cannot be read, it waits. Most need no read: the recorder wrote the pack itself, or has a head that covers the position and has no lost gap. So the test that counts the store's requests in calm passes unchanged.

With that, waiting for an absent recorder only keeps a recording in one piece, and no timer decides whether video survives.

## Where late segments go

| Option | Why not |
|---|---|
| Fill the gap | A ready recording is cached and verified, and never changes |
| The channel's next number | A channel goes on from its newest recording, and withdrawals and kept sources search by position. It would have to end the live one, or wait up to 24 hours |
| A clip | Clips outlive any retention, and have other events and URLs |
| **Numbers of their own, under `late/`** | Built. It costs one more listing in each list, count and sweep of a channel |

The first three were not built. The last release would neither list nor erase a late recording, so segments wait on the disk until version 9 is active.

At first the writer ended a late recording when it had no more. A third recorder that had copied only a part then cut one broadcast in two. Now the sweep ends it after 30 s with no pack.

## How long an heir waits

| Wait | |
|---|---|
| None | Live recorders hold the last 10 s, so nearly every emptying would give each channel a late recording |
| 30 s | Chosen. They start again in the heir within seconds |
| 65 s, as after a broadcast | Built first. The channel's next recording cannot be played meanwhile |

## Every place where a recorder deletes

| What | Where | The proof |
|---|---|---|
| A segment in memory or in the spool | `channel.pass` | It wrote the pack, or a head with no lost gap covers it |
| The same, later | `settlePassed`, `storeLate` | The table above |
| A queued position with no video here | `channel.drop` | It holds none |
| A spool file that fails its size or hashes, or gives an I/O error | `readSpool`, `fetchAgain`, `storeLate` | It is not the listed video. Repair copies another |
| A live recording's index, and cached playlists | `index.go`, `textcache.go` | Made from the store |
| A kept source on its disk | `Keeper.finish` | The store has taken it, or the ledger's orders or a tombstone forbid it |
| A kept source's video, for another account's | `disk.dropVideo` | None: it is the stated share of the disk. The other holder then copies it elsewhere, and the export lists what all have dropped |
| A damaged file among the kept sources | `openDisk`, `filing.go` | It is not the signed source |
| A stored source that is another's duplicate | `sourcecopies.go` | The store has the other |
| A recording's packs | `Store.Delete` | Its tombstone, from its owner's call, the ledger's takedowns, a deleted channel, or a retention that was [read just before](../../bugs/recording/erased-after-the-retention-was-lifted.md) |
| Its older packs, in a full store | `writeTombstone` | The same order |
| A tombstone | `Store.Forget` | A later recording and a day, or a deleted channel. Never a late recording's |
| A clip that was never finished, and a replaced MP4 | `retention.go`, `RemoveMP4` | Nobody was shown the first, and the store has the second's successor |
| A live mark | `announceEnd`, `adopt` | The end was announced, or the recording has no pack |

## What is left

- A tombstone does not say where its recording began. A segment before a deleted recording counts as erased, unless the recording before was cut off just ahead of it, and its date is before the deleted one's start.
- If the owner deletes a cut-off recording, and its channel has no later one when the disks return, their segments become an ordinary new recording.
- The ledger forgets a withdrawal an hour after it is stored. A disk that is away for longer could bring such a rendition back in a late recording.
- Spool files are still not synced, so a power loss of both machines can take their last half minute.
- If both gateways that hold a segment die before a recorder has fetched it, no recorder can help. A third copy that is made after the listing loses the same newest segments, and one before it costs [80 to 230 ms across regions](../gateways/zones.md). Nothing new was tried.

## How it is tested

`passed_test.go`, `leaving_test.go` and `fulldisk_test.go` run real recorders and rosters on the simulated clock, with two cells whose clocks differ by hours. Each of six parts was taken out in turn, and a test failed each time.
