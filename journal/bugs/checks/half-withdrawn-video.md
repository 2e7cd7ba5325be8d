# Wrong video is only half withdrawn if its gateway dies

**Found by** the design of [committed parts](../../decisions/ledger/committed-parts.md), which listed it as a limit.
`TestAllThatWasFoundWrongIsWithdrawnThoughItsGatewayIsDead` shows it. It kills the gateway and then signs the verdicts itself, since the real window is too short to hit.

**Cause.** Only the scheduler of the gateway that showed the video knew all that a ruling made wrong. The others withdrew the one hash in a conviction, which left out two things.

- A wrong part spoils the later parts and the whole rendition, and the whole is what is recorded. A wrong whole has wrong parts.
- A worker is convicted once. Verdicts on its other renditions and positions make no conviction.

**First cure.** A referee already sends each verdict to every gateway, for the ban. Each gateway withdrew on those as it did on convictions, and read from the playlist what else the output spoils.
It read again until the position is decided. A whole goes with its parts only if none of them is a gap, so a referee's rendition that replaced a cheat's stays. No format changed.

| Option | Why not |
|---|---|
| Compare the parts with the referee's bytes, from the conviction's evidence | Only one verdict against each worker has evidence, and every gateway would fetch a source and two outputs |
| Withdraw all that a convict has signed | Most of it may be right, and recordings would lose that for good |
| Have the playlist group work out what a hash spoils | It saves a read, but changes what a logged command does. That was the wrong choice, as the next section shows |

A verdict on a whole does not say where it differs, so its right first parts are withdrawn too.

## What that left, and the second cure

The first two were known. The others were found by reading the first cure.

| Wrong video stayed if | Now |
|---|---|
| Every gateway that heard a verdict died before its commit, and the verdict made no conviction | The referee keeps each verdict on its disk until the channel's playlist group confirms it, by `WithdrawOutput` |
| A verdict on a part came over eight segments late, when the playlist no longer had the parts | Each listed rendition has 10 bytes of each of its parts' hashes, in the playlist and in recordings |
| Any verdict came after the playlist had forgotten the entry, as one from the docket can. The recording and its clips kept the video for good | The group takes it however late, and feeds it to recorders for an hour, even if recording has been turned off |
| `low_latency` was turned off before the verdict | The group goes by whether the channel had shown parts, and not by its setting |
| A gateway stopped between withdrawing a part and the segment's listing | The group works out what a wrong output spoils, at the command and whenever it shows more |

Gateways still withdraw on each verdict, in case the referee dies. That is now one command and no read.

`TestVerdictsThatNoGatewayHearsReachViewersRecordingsAndClips` has a real referee find verdicts on its disk, and loses those that it sends to gateways. Before the second cure it waits for ever.

| Option | Why not |
|---|---|
| Put every verdict in the money group, and carry it to the playlist group as bars are | Money would keep and snapshot what only playlists need. The referee's disk holds it already |
| Have `Convict` withdraw | The two groups may have different leaders, and it is called once for a segment, not for each output |
| Keep parts as long as entries | It about doubles their memory, and only moves the limit |
| Withdraw a late part's whole rendition by its name | The listed whole may be the referee's own, which a recording would lose |
| Spread from all that is withdrawn, and not from what was found wrong | Two renditions can share a right first part. A wrong whole would take the other with it |

**Cost.** 62 bytes for each rendition of a segment in parts. A referee makes one more call for each verdict, which commits nothing for a channel without parts. A late withdrawal has recorders read the head of each of the channel's clips.

## The third cure

A recording still kept wrong video if no recorder ran in that hour, or if the ledger was restored between the listing and the verdict.

**A wrong output now stays in its playlist group until a recorder confirms** that the store has its withdrawal. No timer removes it.
A recorder confirms only after it has been fed for an hour, since another that is away may have the segment on its disk.
A channel keeps at most 4,096, at 48 bytes each. If it is never recorded, they stay until it is deleted.

**It also names its broadcast.** Broadcasts are numbered from the date of the last restore, so that number gives the epoch. The referee takes it from the source's statement.
For a broadcast from before the last restore, the group takes any position, even of a channel that its backup lacks.
Recorders withdraw the output in each epoch from its broadcast's on, in case the broadcast went on through the restore.

| Option | Why not |
|---|---|
| Match by position and hash, whatever the epoch | Old recordings can be read. After a restore, a cheat could sign for what one has at its position, and its verdict would remove that right video |
| Change only the recorder | The marked test would pass, but a restored group refuses a position that it does not know. `TestAVerdictReachesARecordingOfABroadcastThatARestoreHasLost` covers the whole way |
| Keep wrong outputs for good, with no confirmation | Each start of a recorder would read every such channel's clips again |
| Confirm in the call for the feed | The money group's leader is not sent a recorder's progress, and may lead the playlist group too |

The first build refused the confirmation for a channel that the restored group had never seen broadcast, so its output would have been fed for ever. A unit test caught that.

## What stays

- The referee's disk is lost, and every gateway that heard it dies, before any of them reaches the ledger. The verdict then exists nowhere.
- The group takes a verdict after its last backup, and is restored before any recorder hears it. The referee has dropped it by then. The archive would have to carry wrong outputs.

## The cure for copies

A withdrawal named a hash, and not a job. So a verdict on a worker that signed for a copy of another rendition withdrew that right one. `TestAVerdictOnACopyOfAnotherRenditionLeavesTheOriginal` shows it, with a verdict that it signs itself.
The rendition's name would not be enough: a substitute lists the same bytes under another name, and a cheat can copy an earlier part of its own rendition.

**Can a real gateway bring a copy to a referee?** By the code, yes. It accuses a signed receipt even if the bytes are malformed or never come. So a cheat needs only the hash, and it knows that of the source too.
No run has shown it. A worker that gave every job the 720p output was not seen convicted, before or after the cure. Probably its copies overran the smaller jobs' bounds, which counts as a failure. That was not traced.

Each shown rendition and part now has a result ID: 10 bytes of the hash of its job and its output. A withdrawal names that ID everywhere.
A job has its rendition, its part and its engine. A substitute has its original's ID. The source and the audio have none, so they cannot be withdrawn. It costs 12 bytes for each rendition and part of a low-latency channel.

That mends two more faults, both found by reading.

- A gateway withdrew an output whose rerun was on the docket as soon as any receipt with that hash was accused, at any position, with no verdict. That is gone, since a referee now tells the group itself.
- A Decide could bring its parts' hashes, of any length. The group now refuses it.

With it, the marked test passes, as do the other tests in `e2e/parts*_test.go`, once each. One run of `withdrawn-parts`, with `settle_s=0`, broke no promise. It caught 20 cheats, and made 24,618 checks of P3.

**Not tested:** a real worker that copies, a copy of an earlier part, and a rerun that fails on the docket.
