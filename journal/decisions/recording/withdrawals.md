# A manifest withdraws a rendition, and no page changes

## The problem

A referee can find a low-latency channel's bytes wrong up to half a minute after their listing. By then they are in a pack that is never rewritten, in a signed page that caches hold, and perhaps in a clip and its MP4. A clip of the last 30 s is the usual kind.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Store and show a segment only once it can no longer be withdrawn | Rewind must reach a segment within 15 s, and gateways drop it after 30 |
| Write the page again, with a gap | Pages are cached by index and length. A player with the new manifest and the old page would report tampering |
| Refuse the bytes, and sign nothing | `verify` would take that for a dropped segment |
| **The manifest lists what is withdrawn** | Taken. A pack with only a head adds to that list, even after the recording is ready |

Only the wrong rendition goes. Playlists list the nearest other in its place, and an entry with none left is a gap. A manifest with no withdrawal is still version 1.

A clip gets a new MP4, under a name that has the list's hash, so two recorders cannot mix theirs up. A clip that is still being made is waited for, since it may have read its source too early.

The feed forgets a withdrawal [after an hour](../../bugs/checks/half-withdrawn-video.md). So owner and backup keep it on disk, and copy it from each other, until the store has it. Each applies it, and the second finds nothing to do.

## What the tests found

- With all of a channel stored and the store down, a wiped recorder never heard of the channel, and a second wipe lost the withdrawal. Progress now says that one is pending.
- Owner and backup hear of it together, and their packs collide. The loser served its old head for 5 s, in one run of a few. It now tries again at once.
- One try had a minute for all of the hour's clips, and the next began again at the newest. With 1,000 clips and 20 ms a request, the oldest kept its wrong video for good, and a later withdrawal waited for the try to end. Now the minute is for each clip, an unreadable one is passed over until the next try, and clips have their own task. Reading many at once would only have moved the limit.
- `verify` and `export` called a recording altered if a withdrawal fell between two of their reads, or if a cache had an older playlist. After a failure they now wait 2 s, read the manifest again, and begin again if it has withdrawals that are new to them. A playlist that lists withdrawn video gets the 65 s that a cache may need. Only a run that passes whole counts, so no mismatch is excused.

## Limits

- The wrong bytes stay in their pack, and count as stored.
- A recorder may serve the segment for 10 s more, from a head that it has cached. A viewer who holds an older playlist then gets 404.
- Each try reads the head of every clip of the last hour, newest first: about four requests each. A withdrawal that comes meanwhile reaches clips with the next try.
