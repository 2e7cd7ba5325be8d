# Restore by replaying the log

## The problem

A restore loaded a backup, and `redo` then made the later changes again from the nodes' change logs. That was a second implementation of money: 997 lines that repeated withdrawals, prizes and convictions, and 400 that merged logs by their dates. It took changes in any order, past holes, and from several histories.

Some forty bugs had been fixed in it one at a time, and nine more were open. Eight of those were merges: a withdrawal taken twice, a funding given to a namesake, a conviction refused for good, a history chosen by a wrong clock. In the ninth, a hung change log held up snapshots until listing stopped. Usage was not restored at all, and tickets that had not been paid were lost.

## The decision

Restore only to a state that the ledger once had, by giving the same entries to the same machine.

- The money state keeps a count and a running hash of its entries, refused ones too.
- Every node appends its entries to an archive, in encrypted frames. A frame names the state that it follows, so it can be used without the rest of its file.
- `ledger restore` works offline. It follows the hashes back from an end to a backup, replays, checks the hash, and writes an ordinary backup.
- At a hole or a fork it stops, and staff choose. What is left out is listed. Withdrawals, convictions and whatever shuts somebody out are [carried over](carrying-decisions-over.md).

## Options

| Option | Outcome |
|---|---|
| Mend redo's nine | Rejected. Its list had grown while it was being mended, since each fix was one more rule for merging |
| Archive Raft's own log, by index and term | Rejected on paper. A ledger that loses two disks uses indexes and terms again, and a restore begins both afresh |
| Hashes alone | Not enough; see below |
| Hashes, and a random id for each leadership | Chosen |
| Only the leader makes backups | Rejected. A follower's folder could then restore nothing by itself, and the leader's disk is as likely to be lost as any |
| Use `Node.Backup` for the hourly ones | Rejected. It holds a whole backup in memory, and nobody knows at which entry it ends without replaying it. `Freeze` streams, and names its state |
| End the restored backup with a `Restore` entry in its log | Rejected. What is carried over has no bound, and an entry has one. The command is applied offline, and `ledger create` adds its usual empty one, which then does nothing |
| Take an uncovered withdrawal as a debt, as redo did | Rejected. A debt is collected from the deposit first, which moved money between deposit and reserve when the missing funding came. It now waits whole, and freezes the record |
| Make a carried withdrawal's record if it is missing | Rejected. The withdrawal waits for a record with its owner's key or nonce, so a namesake never matches |

## What the first design lacked

**A hash cannot show that one state descends from another across a hole.** That is the common case, not a rare one. A node that restarts and loads a leader's snapshot has a hole in its own folder, and a replaced node's folder ends long before the others begin. Each would have looked like a fork. Worse, its old key rotations would have been carried over newer ones.
So each command has the id of its leadership, and the state keeps which counts each leadership wrote, for the last 4,096. One leadership writes one sequence, so an id and a count name an entry. A backup then proves which ends are its ancestors. Hashes still check every replay.

**An entry does not say whether it was accepted.** Past a hole nothing can be replayed, so a refused withdrawal would have been carried over and taken. The archive marks accepted decisions, with the owner and nonce of their account at that time.

**A left-out branch stays in the folders.** Every later restore would have asked about it again, and carried its old stream keys again. The state keeps the spans that were left out. If a fuller file shows more of that branch, the restore asks once more.

**Carrying bans alone bans too much.** A conviction, its overturn and a second conviction became one ban, and entering the overturn by hand then lifted it. Overturns are carried too, in order. Resumptions are not, since one could undo a later suspension.

**Lost entries may have made seeds public.** Seeds are sealed up to ten minutes ahead, so a restored ledger would draw the same ones again, and a worker could take only the winning tickets of new books. The release of a paused ledger first draws all sealed rounds. A restore that looks whole but is stale still has this weakness, for ten minutes.

## Wrong guesses

- I took any one archive for whole. A later test paused a follower over a withdrawal, lost the other two machines, and got the money back with no warning. Only the leader's archive is awaited, and nobody knows who led last. So each frame names the members, and a restore that lacks one's entries warns and pauses.
- Files were found by name, and others ignored. Compressing them all left a backup that passed for whole. A renamed file, and an end that is only a backup, now warn and pause too.
- The webhook's progress was to be applied offline with no other change. `TestEveryBroadcastGetsOneEndThroughARestore` then saw a second end. A broadcast that has ended is marked as silent for 12 s, and the test's group was younger than that. The old test had slept through it. The restore now moves such a clock on.
- A first test of the writer expected two files once `Await` had returned. There was one: the backup had been written first, and it alone restores the entry.

## Numbers

| | Redo | Replay |
|---|---|---|
| Known bugs | 9 | 0 |
| Written for each node, 1,500 channels and ten gateways | Up to 350 bytes a book | 39 kB/s; 127 kB/s with 100 gateways |
| That run's 55 s, from five nodes' folders | | 0.21 s |
| A made-up hour: 1.53 million entries, 710 MB on each of three nodes, 60,000 channels | | 26 s on four cores, on a busy machine |
| Channels are back | After `release` | At once, with a whole archive |
| Unpaid tickets and usage | Lost | Kept, but for the last second and the last minute |

Of the 26 s, about 17 are the machine's own `Apply`, on one core. The rest is reading every file three times. That is within the target of a minute, so it was left simple.

`TestRestoresReachTheStateOfTheirHashAndPayNothingTwice` keeps its own tree of states, and of the bytes in which each entry was written. With `-sagas 2000` it made 24,487 restores, after 6,301 forks and with files deleted, cut and damaged. 6,667 of them left something out. Each reached the bytes that the ledger had had at that hash, had every surviving withdrawal exactly once, and had neither made nor lost money.
Five faults were planted to see that it can fail: no check of an account's identity, no carried ban, no freeze, no floor for broadcast numbers, and no recovery in the snapshot. They failed 22, 16, 27, 11 and 21 of its 40 default seeds.

## Usage

Each minute a node archives the totals of every channel's two newest hours, if they have changed. Totals can be merged by taking the highest, in any order and from any node, which sums of increments could not.
A channel kept 168 hours apart, too few for a monthly bill, and now keeps 62 days. Daily sums would be smaller, but cannot bill a month in any zone but UTC. By arithmetic, and not measured, 6,000 channels that are always on air then take about 210 MB of each node's memory and 90 MB of its snapshots.

## Old data

Logs of released builds hold `Redo` commands, and their states count the lines of change logs. That code is frozen in `v4_*.go` and `v5_*.go`. The released build was made to write the hash of its state after each entry of its own seeded restores; this build gave the same bytes after all 28,285. Two of those seeds are kept as a test.

`ledger restore` imports a released backup with its change logs by running the frozen redo once, offline, with no `--reopen`. It still tells those logs' histories apart by their dates, but it stops and shows what it would leave out.

At first `--to` redid the changes after a hole too, as `redo --skip-missing` had. That keeps more, but reaches a state that the ledger never had: if the hole hides a name's change of owner, later fundings reach the wrong one.
They are now left out, and withdrawals and bans are carried over. A payout after the hole is shown as a warning, since its line has no id by which to carry it over once.

## What it cannot do

- Copies of all archives that are stale look whole. Only the printed time shows it, which is why withdrawals wait for `release`.
- A withdrawal or a ban that no file has is unknown. The restore names the hole.
- Playlists come from a backup that is up to an hour old. [Their positions now leap](positions-after-a-restore.md).
- Prizes in left-out entries are lost. An operator who had withdrawn them is frozen until it has earned that much again, or staff fund it.
