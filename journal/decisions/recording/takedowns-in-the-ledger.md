# The ledger keeps what was deleted or withdrawn

## The problem

Only the store knew which recordings had been deleted. A backup that was put back served them again. Withdrawn video had a note on the disk of the recorder that stored it, which a new disk or a new owner lacked. Two marked tests showed both.

## Options

Only the last was built. Sizes are for 6,000 channels that each lose three recordings a day, by deletion or retention.

| Option | Size in the ledger | Why not |
|---|---|---|
| Each channel's deleted numbers, as ranges, for ever | Under 1 MB | A store that goes back uses its numbers again, and a restored ledger can bring another branch's. A mistake would erase video that nobody deleted |
| A table by channel, with dates, kept for 90 days | About 26 MB, and no bound | A tenant who makes and deletes clips could fill the ledger. Each record would need its channel, which a restore may have lost |
| Ask the ledger at each read | As either | Recordings would stop with the money group's leader |
| **One log of hashed IDs, bounded by size, that recorders copy** | 32 MiB at most | Taken |

## The decision

A takedown is 12 bytes of the hash of a recording's ID, and for a withdrawal its entry and rendition. An ID is random, so no other recording can have it.
The money group appends takedowns to batches of 1 MiB, keeps 32, and never looks one up. That is 2.1 million deletions, or 116 days at that rate. A small network never forgets one.

Recorders get the log with their feed. They read no recording until they have all of it, and apply it to every head. A sweep, or a reader who meets such a recording, takes the video out of the store again.

**The store comes first, and the ledger second.** The other order was planned. But if the store then stayed down for ten minutes, a live recording would be deleted in the ledger and open in the store, and its tombstone would swallow all that was listed meanwhile.
A deletion reports success only once both have it. Its tombstone is not forgotten before that, so a sweep finishes one that was interrupted. The same sweep commits the withdrawals and tombstones from before version 8, which is the whole migration.

**A backup that is too old is not served.** After each sweep a recorder writes an empty object that names the newest batch. A store with no such object from a batch that the ledger still has may hold forgotten deletions. Recorders go on writing to it, since refusing would lose video, and staff can accept it by creating the object.

**A restore of the ledger** replays takedowns, and carries over those past a hole or on another branch. They name no channel, so they never wait. Recorders then load the log anew, and commit again what the store still shows.

## What it costs

From `go test ./internal/ledger/takedowns -bench .`, with a full log, on three cores:

| | |
|---|---|
| Applying a takedown | 4 µs |
| A recorder's copy | 59 MB, loaded in 0.7 s of CPU and 32 calls |
| A look-up, for each head that is read | 1.2 µs |

Deleting now needs the money group. Without it the recording stops playing and is erased, and the call answers 503.

`recorder/withdrawn.go` is gone: 72 lines, a folder on each recorder's disk, and three methods of `library.Recorder`.

## A wrong guess

The first version searched the whole newest batch for a repeat. That took 0.7 ms for each takedown, so one full command would have held the money group for 0.7 s. It now searches the last 4 KiB, and an older repeat only takes room.

## Limits

- Between the upgrade and `finalize`, nothing keeps withdrawn video out of a backup. Deletions from before `finalize` are known only if their tombstones were still there.
- If the ledger's archives lose a deletion, and the store is then put back to before it, the recording returns. That takes two restores, and the loss of every archive's newest files.
- A tenant who deletes very many clips shortens the time that the log covers. That can only make an older backup be refused.
- If the backup has a deleted recording as live, the channel's next recording begins with gaps for all positions since the backup: 154 in a tester's run. The ledger does not know where the deleted one ended, and the rest may really be lost.
