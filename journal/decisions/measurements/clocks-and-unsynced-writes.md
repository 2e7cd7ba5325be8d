# Wrong clocks and unsynced writes, from outside

[The promises](../../../docs/reference/promises.md) say that a wrong clock may cost time but no promise, and that any number of nodes may crash at once. [The outside check](last-outside-check.md) had tried neither: a killed process loses nothing that it has written, and all its nodes read one clock.

Both were tried at `c17b58e9`, with real processes on one machine. Lost writes broke nothing. Wrong clocks lost data in two ways.

## The load and the judges

Three ledger nodes, three gateways, two referees, five honest workers, two recorders and two ingest processes. Most runs had two cheats, and about half had a cell on three nodes of its own. Nine channels (six in the runs with restores) came by RTMP, uploads and `tombola publish`, all recorded, and some private or of low latency.
Two clients paid money in without a pause. In most runs two more created, changed, suspended and deleted channels. The outside check's judges read what the clients got, and were not told of the faults. Cheats' parts were shown before their checks on low-latency channels, which the promises allow.

## Unsynced writes

Each node's folder, and the recordings' store, was a filesystem in an image on a loop device. To cut the power, the rig killed the nodes, copied their images, and started them on the copies. A copy has only what had reached the device, and was made again if a write came meanwhile.
In two runs each sync first slept for 20 ms, so that a kill often fell between a write and its sync.

| Filesystem | Syncs | Cuts | Of all ledger nodes | Of all the cell's | Lost |
|---|---|---|---|---|---|
| ext4, `data=writeback` | Unchanged program | 21 | 10 | 13 | Nothing |
| Btrfs | Slow | 17 | 7 | 9 | Nothing |
| XFS | Slow | 21 | 14 | No cell | Nothing |

That covers 10,745 acknowledged payments, 197 redeemed wins, 929 confirmed changes and 1,730 listed segments, each of which is in its recording. Seven cuts took the workers, referees, recorders, the store and a gateway too.
At each run's end the channels were deleted, and the store lost its power a second later. Their video was still erased.

Two more runs cut all ledger nodes, threw their logs away, and restored from two of the three archives, three times each. None of 4,534 payments and 584 changes was lost. Only those were judged, since the checker's workers do not start again after a restore.
`restore` calls a file with a torn end damaged, and uses the rest. If the archive that was left out has entries that nobody confirmed, a later restore that includes it sees a fork, and asks for `--to`.

### Can the rig fail?

| A build that does not sync | What was seen |
|---|---|
| Anything | All nodes refuse to start, with a damaged folder |
| The cell's log, from its start | The money group refuses the cell, which lacks its playlists |
| The ledger's log, from 6 s into the load | 31 channels differ from what was confirmed, and payments and books vanish |
| The cell's log, from 6 s into the load | 529 entries that viewers read differ from the first that was shown there |
| Anything, before a restore from archives | 36 channels differ from what was confirmed |

The first two plants were poor ones: the product noticed, so they did not show that the judges would.

These filesystems often save more than they were asked to, so a missing sync of a folder could pass. A disk that reorders writes between flushes, or ignores a flush, was not tried.

## Wrong clocks

Go reads the clock without libc, so the build replaced `time.Now` with `go build -overlay`. It added an offset from a file that each process mapped, and the rig changed that on air. Monotonic clocks and files' dates stayed true.
Offsets were 3 s, 20 s, 10 minutes and 5 hours, each way. Every worker, referee, recorder, ingest process and publisher was wrong throughout, except in the last row.

| Also wrong | Faults | Runs | Result |
|---|---|---|---|
| One gateway, or one node of the ledger and of the cell, in turn | None, or that node restarts. Once, the money group was out for 56 s | 3 | Held |
| Every node | The same, with that outage | 1 | Order, money, bans and recordings held. Events and usage were dated 5 hours off, and valid playback tokens were refused |
| The first node, by 30 s to 3 days | All nodes of the ledger, or of the cell, restart on air, seven times | 2 | Held, with no gap |

The runs had 3,417 positions. In the five that held, 16,152 answers took each token that had 20 s left, and refused each that had expired 3 s before. No event was dated in the future or over 90 s early, and all usage was in the true hour.
A gap was timed from its first task, since a signed time said nothing. An ingest process whose clock steps back by several seconds starts a discontinuity, as it is meant to.

### What broke

Random faults found no bug. Both came from reading each use of a wall clock, and asking whose clock it is compared with.

| Case | Lost | Now |
|---|---|---|
| [A leader is 40 days ahead, and hears no gateway](../../bugs/recording/fast-leader-erases-recordings.md) | A recording that was two minutes old, in 2 runs of 2 | Kept in 2 of 2. One that has truly expired still goes |
| [A gateway is 20 s or 10 minutes ahead in an outage](../../bugs/recording/fast-signer-loses-kept-sources.md), and its encoder returns at another while the recorders are paused | 5 or all of 11 kept sources, in 4 runs of 4 | All kept in 2 of 2 |
| The same gateway, 10 minutes ahead, also dies before the ledger returns. No recorder is paused | 10 of 11, in 3 runs of 3, after that cure | Open. The sources have no gaps, so only the two clocks order them |

Each control lost nothing. The second case passed three times before the recorders were paused, probably because they judged the sources before the next broadcast was listed.

One wrong guess: a gateway signs webhooks by its own clock, so a receiver that allows five minutes refuses them. With one gateway 10 minutes behind, the others delivered every event.
From the code, and not run: that gateway's requests to an auth webhook would be refused too, and an API token expires by the clock of the API's machine alone.
