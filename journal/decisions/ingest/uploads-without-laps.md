# Uploads are placed by timestamps, and laps are no longer guessed

This replaces the rules for laps, twins and orders in [Uploads have one owner and one cursor](upload-owner.md). The owner, the cursor and the queue stay.

## The problem

An uploader has no connection, so the gateway worked out who had sent each file, and on which lap of its numbers, from six signs and the times of arrival. Each bug had added a case. Four were still open:

- The sender's address was needed to cross a hole. Behind two proxies it changes, so one lost file got half of the later ones refused.
- After a 22 s pause of all gateways, a wrapping uploader's gaps were out by whole laps. Nobody had traced that. A new simulation of it failed in 526 of 1,000 seeds.
- An ended uploader came back after a restore, or at its first wrap, since the order lived in one gateway's memory and any 12 s of silence lifted it.
- With wrapped numbers and reset timestamps, a stall of one lap got a lap of false gaps.

The last cannot be mended by any rule that infers gaps. A stall of a lap and a lost lap give the same requests at the same times. I tried once to refute that, with MPEG-TS's continuity counters, but ffmpeg's segment muxer begins them anew in each file.

## The options

| Option | Why not |
|---|---|
| Refuse a reused number with 409 | The manual allows wrapping, and ffmpeg ignores the answer, so video would be lost unseen |
| Begin a new broadcast at each wrap | Each lap would call the webhooks and begin a recording |
| Keep guessing, and mend the four | Two rounds of that had made the list longer |
| **Trust timestamps where they run on, numbers while they rise, and otherwise nothing** | Built |

## What was built

- `run.go` places a file. A hole in the timestamps is as many files as would fill it. Numbers only refine that where they prove it: a wrap can hide between two rising numbers only if there was time for all the lower ones. No lap is ever measured.
- With reset timestamps, a run whose numbers have failed to rise is `unordered`: files are listed as they come.
- `outsiders.go` knows a sender that is off the air by its id, or by timestamps that run on from its last file.
- The playlist group keeps the last eight ended uploaders, and the archive has them. A pause no longer lifts an order, so no gateway needs to know since when it has been listening.
- The address is only a reason to wait. While a second sender is about, a file that comes from a new address waits until the next is overdue, and is listed if nothing takes its turn.
- A time of day such as `15-04-05` is now one number. Its seconds alone wrapped each minute, and cameras that name files so also reset their timestamps.

| `internal/ingest/upload` | Before | After |
|---|---|---|
| Lines | 4,242 | 3,874 |
| Lines that judge files | 1,391 | 1,068 |
| Methods of `history` | 65 | 41 |
| Fields of `history`; of `outsider` | 12; 9 | 11; 7 |
| Named durations | 27 | 29 |
| State of the whole server | `listening`, `Ended` | None |

| Test | Before | After |
|---|---|---|
| Wrapped numbers through a 22 s pause of all gateways: seeds with wrong gaps, order or refusals | 523 of 1,000 | 0 of 1,200 |
| Random stories of restarts, variants and orders, unchanged | 2 of 2,000 fail | 1 of 2,000 |

## What failed on the way

| First try | What showed | Now |
|---|---|---|
| An ended uploader outranked every other match, whatever its file's name | Another sender's files dragged it 60 files ahead, and it was let back in: 6 of 30 stories | The nearest of those under an order is taken |
| A file with an outsider's stem was that one's | Two encoders that date their names share a stem within one second: 16 of 600 stories | Only if the stems have never changed |
| An outsider that was once heard stayed a live rival for a minute | A restarted encoder that lost a file just at its old self's last timestamp was refused: 3 of 1,000 | It must have been heard in the last 12 s |
| Any hole with room for a lap was lost files | A leap of 6 s in the second file got three gaps | The time must really have passed |
| Any old file 0 could begin its film again | A retry of a wrap's 0 began a new broadcast, and listed gaps' video later. The old rules had this too | Not if timestamps ran on into it |
| Numbers that keep up with the seconds are a clock's | So do a counter's, after two early losses | A broadcast that began at 0 or 1 counts |
| An ended sender with reset timestamps had restarted if its 0 came over 1 s late | Real ffmpeg was back at once in 3 of 3 runs. The record dates a streamed file by its start, and the unit tests took no position until its end | The rest of that file is allowed for |
| Its 0 from another address was another encoder's | Behind a proxy that changes addresses, it was back at its next wrap | Only if that 0 is also off its beat |
| Confirming the owner again and again while a held file waits | No gain, and 20 more epochs | Dropped |

## What it costs

- With reset timestamps and wrapped numbers, a lost file gets no gap, and a late one is listed out of order. After an outage a file can get two gaps, or be told that it is a gap and be listed on its retry. The old rules got most of these right, and 47 of 150 seeds of the old test now differ. The tests of that case now assert the bound: each file that comes is listed once.
- Two encoders that nothing tells apart are no longer both refused. Each number is listed once, from either.
- An uploader with no id and reset timestamps comes back from an order after 12 s unheard, even in an outage, unless its numbers count the missing files.
- An ended id stays refused after a restart. The manual always asked for a new one at each start.
- A pause in the timestamps that is longer than the whole broadcast so far gets gaps, since a lap could be hidden in it.

**Late gaps after a pause of all gateways, since cured.** A held file's gap came up to 3 s late in about 1 seed of 100. The waking gateway still took itself for the owner, and could not date its files, as happens over HTTP/2. So its cursor looked fresh, and each file waited 3 s for one that another gateway had already placed.
A file that a paused gateway forwards was already watched for its gap, and one that it serves itself was not. Both now are. `TestGapsAreInTimeWhenAllGatewaysWakeWithUploadsInHand` failed within 0.3 s before, and passes its 200 tries. All simulations of uploads pass 1,200 seeds with the 3 s of grace removed.
Real ffmpeg through a 22 s pause on Linux had the right gaps.

## A later attempt at the first and third costs

**An ended uploader with no id and reset timestamps.** I ran the 32 faults of `checkOrderOutlastsOutages` against it.

| Its numbers | It came back, before | Heard while its files wait for the ledger | The same, only for numbers over those that the record holds |
|---|---|---|---|
| Dates | 23 | 21 | 21 |
| Laps of five | 24 | 27 | 24 |

The last was built, so an outage of the ledger no longer lifts the order unless the numbers wrap. A waiting file is judged again and again, and with short laps it then met its own number.
In the other 21 faults no gateway hears it for over 12 s. Its requests are then those of a restart, which the manual allows. To refuse them would lose a restarted camera's video unseen, since an ended sender's files are not kept.

**Wrapped numbers with reset timestamps.** Now that a refused file is kept, a recorded channel could make a gap of a late file and lose nothing. I did not build it.
With laps of five, number 2 after number 3 is either a late file, or the next one after three were lost. Taken for late, a loss of three files makes gaps of two more that are punctual, for every viewer. A lost file still gets no gap, by the proof above.

Both stay open, with marked tests: `TestWithResetTimestampsALateFileAfterAWrapIsNotListedOutOfOrder` and `TestAnOrderOutlastsLostFilesThoughTheirSenderHasNoIDAndResetsItsTimestamps`.
