# An upload that waited behind a late one was listed after its 6 s

A checker outside the lab found it once in 42,588 listings. The ledger was paused for 8.5 s, and the sender's link to one gateway was cut. File 68 reached its owner on time, at 141.49 s. File 67 came behind it at 142.72, as a retry.
File 68 was listed at 148.02, and a read at 6.43 s after its arrival had shown neither it nor a gap.

## The cause

A file that is ahead of real time starts its 6 s when its turn comes, so that a backlog is not turned into gaps. Its turn was the arrival of the file before, plus that file's length.
So one late file moved the sender's whole schedule, and the punctual file behind it seemed early. `0855db6f` has the same rule.

## The options

| Rule | Why not |
|---|---|
| A file that overtook its predecessor keeps its own arrival | It misses the same pair in the right order, 200 ms apart |
| The schedule never moves, so every late file has 6 s from its arrival | A backlog of 30 files would go to the workers seven at a time. A small fleet would make gaps of most, where it lists them all now |
| **A late file moves the schedule only by what it is over 4 s late** | Built: `Broadcast.lead` |

With 4 s, at most three segments leave together. A fleet that only just keeps up with real time lists those within 6 s. The rest of a longer backlog waits its turn, as before.
A new owner does not know the schedule, so it takes its first file to be late. A new broadcast does not, so a film that is sent at full speed still goes one segment at a time.

## Tests

`behind_retry_test.go` in `internal/ingest`. With files up to 4 s late at random, 96 of 100 seeds had a file whose 6 s began late, and now none has.
