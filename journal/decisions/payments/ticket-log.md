# How a worker keeps its tickets

A ticket must be on disk before its output leaves. At 12,000 jobs a second that could be 12,000 syncs a
second, and in the lab they all land on one disk. Figures are from throwaway probes on ext4 in a shared
32-core virtual machine: 200 logs in one process, each taking 15 records a second, 12,000 records a run.

## Writing the file out in advance: no gain

The guess was that an append makes each sync wait for the file system's metadata, and that overwriting a file of
zeros would be much cheaper. The first version did that. Two runs of each, with `O_DSYNC`:

| | p50, µs | p99, µs | p99.9, ms | CPU per write, µs |
|---|---|---|---|---|
| Append | 294, 328 | 899, 806 | 2.1, 1.6 | 169, 185 |
| Overwrite | 315, 275 | 670, 701 | 1.8, 3.4 | 175, 122 |

The difference is within the noise, and the zeros cost 1.2 MB of writes per worker at each start and each
rewrite: a gigabyte at once from 800 workers. The log now appends.

## Waiting for company: a third less CPU

A sync costs over 100 µs of CPU, and a worker has the whole transcode in which to make it. So a
record waits 50 ms for others, unless a finished job needs it sooner. With Poisson arrivals and jobs of 100 ms,
three alternating runs:

| Wait | CPU per ticket, µs | p99.9 of a finished job's wait for the disk, µs |
|---|---|---|
| None | 105, 131, 167 | 19, 24, 29 |
| 50 ms | 89, 80, 99 | 2, 15, 25 |

## Records of one size

With lengths in front of records, one damaged length hides all that follow. Tickets have a fixed size, so
every record has, and a bad one is skipped. Losing tickets need no record of their own: one number says up to which round
all are settled. It shares a record with the totals, so a crash after a redemption repeats the call, which the
ledger answers with the same receipt, and counts the prize once.
