# Uploads have one owner and one cursor

## The problem

An uploader has no connection. The playlist group guessed who had sent each file, from names, numbers, timestamps and counters, while every gateway kept a queue of its own.
Each guess was in the Raft log, so mending one took a new log version. Four known bugs waited for that, and three more gave false answers.

## The options

| Design | Why not |
|---|---|
| More cases in the group's attribution | It had caused five bugs of its own, and each case is frozen once released |
| Demand an id in every path | Clients of Livepeer's HTTP push have none |
| Redirect to one gateway | ffmpeg's `hls` muxer ignores a 307, and exits with 0 |
| **One gateway owns a channel's uploads, and the others pass files to it** | Built |

## What was built

- **The group keeps facts.** It has the owner, an epoch, and the last 64 files with their positions. It judges nothing. A position is bound to its file and part, so a retry at a new owner finds the same position and deadline.
- **The owner judges.** `rules.go` in `internal/ingest/upload` compares a file with the last one taken, with no I/O and no clock. It can change with no new log version.
- **Others forward**, over the link port. An owner that is silent for 1 s is replaced. The new one continues the broadcast, and makes gaps of the files that the numbers show to be missing.
- **An id in the path** settles what no rule can: a restart with the same bytes, and two encoders that look alike.

The old attribution is in the `old_*.go` files of `internal/ledger/playlist`. It only replays released logs, and its record of fates becomes the new list at the upgrade.

## Four rules were too few

The first design had four verdicts: next, repeat, too late, and a new sender. Random stories of senders that restart, compete and are replaced were the judge.

| Rules | Stories with a wrong outcome |
|---|---|
| The four | 17 of 30 |
| With a wait for overdue files, and a memory of replaced senders | 33 of 1,000 |
| With that memory trusted too far | 165 of 1,000 |
| A sender's own habits decide doubtful files | 0 of 1,000 |

Two parts of that design were dropped. Refusing all uploads for 12 s after `channel end` locks out an encoder that restarts. Forgetting past senders lets a replaced one, or a second variant, take the channel back at each pause.

## What the simulation found

It runs three gateways' upload servers, broadcasts and segmenters against the real playlist machine, on a fake clock. Workers and links are modelled. Before it passed 10,000 seeds it found that:

- A file that waited at another gateway through an outage vanished with no gap.
- A late file 0 restarted the broadcast. It is now too late if it comes within 1 s of a lone file 1, or if the cursor moves on while it waits.
- A forward reached an owner that had been cut off and replaced.
- Holes across a wrap were not counted.
- The group's clock stands still in an outage, so an inherited cursor looked fresh and a true successor got 409.

## What it costs

A file at another gateway than the owner makes one more hop, and up to 16 MiB of it is kept in case the owner changes.
A first try that got no position leaves no record, so its 6 s begin with the retry.

## Tests

`TestUploadsThroughFaultsAreListedOnceInOrderAndAnsweredTruly` and the stories in `internal/ingest`; `-upload-seeds` sets the number of seeds. `testdata/uploads.txt` in `internal/ledger/playlist`.
