# Usage is sampled every 5 s, and the branches of a history add up

## The problem

A platform bills from usage, which the playlist groups count. They come back from an hourly backup, and the archive had each channel's hourly totals once a minute. Two marked tests showed what that lost:

- A crash lost up to a minute: at 6,000 channels, 100 hours of billed video.
- If two branches both broadcast in one hour, the hour got the larger total. Both totals include what came before they parted, so their sum would have billed that twice.

## Options

| Option | Judgement |
|---|---|
| Archive increments, and sum them | This was the plan, and it does not work. Each of three nodes samples at its own moments, so their increments overlap, and no rule can tell which are the same listings. A second restore would also add again what the first had added |
| Archive every listing, with its place in the log | Exact, but 3,000 records a second, and the restored state would have to remember which it has |
| Keep a counter for each life in the playlist state | Exact. It needs a new stored field, so it would work only after `finalize`, and a ledger that was restored before then has no such counters. I designed it, and dropped it at the third special case |
| Keep totals. Add what each sample gained, and the life that it was taken in | Chosen. It stores nothing in the ledger, works before `finalize`, and the last release still reads the files |

## The design

A life is a branch: it lasts from a founding or a restore until the next, and its name is higher than that of every life that its restore saw.

The lowest and the highest total of an hour in one life's samples, from any node, bound what was listed in that life. A life's totals include only its own usage and that of lives with lower names. So a restore goes through the lives in order, and keeps `sum = max(sum + high - low, high)`.
That is never more than was listed, whatever files are missing. It comes from the files alone and only ever raises the restored total, so a second restore adds nothing twice. With every file it is exact.

A node takes no sample between its load and the restored ledger's first draw. It then has the old life's name, and totals that may include a later life.

## Numbers

| At 6,000 channels with 62 days of history each | Before | After |
|---|---|---|
| Usage that a crash loses | Up to 60 s | Up to 5 s |
| Archive for each node | About 3 kB/s | 41 kB/s (204,000 bytes a sample, measured) |
| One sample | Once a minute | 60 ms of one core every 5 s, of which 2.5 ms under a group's lock (measured) |

On real processes, all three nodes were killed after 24 s of one channel, and again after 14 s on a second branch. `6ed46092` restored 0 s both times. This build restored 20 s, then 30 s with both branches, and 30 s again in a third restore.

`TestRestoresNeverCountUsageTwiceAndLoseNoneThatAFileHas` lists, loads old backups, and restores to any end from any subset of the folders. With 600 seeds of eight restores each, no total was ever too high, and the last restore, which has all files, was exact.
It fails if the highest totals are summed, if lives are not added, or if a sample's gain is ignored. The last shows what the gain adds by itself: without it, each branch loses the first 5 s of each hour that begins in it.

## What went wrong

- At first the lives were added only if the restore left something out. Seed 5 lost 8 s: an earlier restore had dismissed a branch while its own files were missing, so a later one with all files had nothing left out. They are now added whenever the files have another branch.
- An hour that the last sample lacked was taken to begin at 0. But a sample had the two hours that were last *added to*, and a restore adds to old hours. The newest could then be missing, and be counted whole. A sample now always has the highest hour. I found this by reading.

## What is left

The last 5 s are lost. To keep them, each listing would wait for the archive's disk, which must never stop video.
A node's first sample has no gain, so with two branches in one hour, up to 5 s more can be lost at a branch's start. Samples that `6ed46092` wrote name no life, and still give only the larger total.
