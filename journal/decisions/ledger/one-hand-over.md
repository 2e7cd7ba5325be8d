# One hand-over for moves, emptyings and restores

Code: `playlist/handover.go`, `playlist/checkpoints.go` and `disputes/carry.go`.

## The problem

A channel left a group in three ways, and each had a list of its own. A move copied 22 named fields. An emptying added the waiting starts and ends, and then dropped everything unless the broadcast's number had risen. A restore had the hourly backup, and six kinds of news.
Outside tests found five things that fell between the lists: waiting events, usage, ended uploaders, bars and doubts. Listing every field showed more: the count of holes, from which a playlist's discontinuity sequence follows, and, after a restore, the account of a broadcast, wrong outputs, and every start and end that the webhook had yet to take.

## The decision

- **Copy all, and clear what is local.** `lasting` copies the channel. A field that nobody thinks about is carried, and `TestEveryFieldOfAChannelIsCarriedOrDeclaredLocal` fails until it is listed as one or the other.
- **The archive gets the same copy,** as a checkpoint, after every change but a segment's. A restore and an emptying take the newest, by the broadcast's number and then by a count of checkpoints.
- **Lists that only grow are joined,** whichever copy is newer: usage by the higher total of each hour, sessions and ended uploaders.
- **Events go with the channel.** A Release takes them out of the outbox, and an Adopt queues them with their dates and ids.

| Option | Why not |
|---|---|
| Add the missing fields to each list | That is how the lists came to differ |
| Let a move wait until the outbox is empty | A cell whose gateways are dead never empties it, and that is when channels must leave |
| Copy the events, and let both cells deliver | The old cell would repeat an end after the new cell's start, every time. Now that takes a delivery in flight |
| Archive the playlist groups' logs | 9,000 commands a second at 6,000 channels, and a restore leaps past all segments anyway |
| Put usage and sessions in each checkpoint | Up to 34 kB each, so 200 MB when 6,000 encoders reconnect. They keep their own news |

## What a checkpoint does not decide

My first draft took a checkpoint whole. Two fields must come from the backup.

- **Positions.** A leap adds the time since the backup to the backup's position. Added to a checkpoint's, that counts the same minutes twice, and a second restore from fewer files could then leap less far than the first.
- **Orders.** A node can apply a playlist entry before the money entry that caused it. Its archive then has an `end` that the restored money group lacks, and the next `end` would look old.

## Limits

- If the money group is restored between a Release and its Adopt, the events that were waiting are lost. Keeping them would repeat an old end for every channel that has ever left the cell, under a new id.
- Events of recordings wait in the group of the recording's id, and stay in their cell. A recording is closed before its channel moves.
- No archive has the waiting events of restreams.
- A log of version 8 replays by the old rules, in `v8_handover.go`, and its archive has no checkpoints.

## Tests

`TestAStoryIsTheSameWithAHandOverAtAnyPoint` tells a seeded story of starts, ends, gaps, orders, verdicts, backups and outages of the webhook. It compares events, usage, wrong outputs and refused replays with and without each hand-over, and for a move also positions, the playlist's header and the history. 1,000 seeds of each kind pass.
