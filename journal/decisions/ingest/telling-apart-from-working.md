# A gateway tells the group of a position, whether or not it can work on it

## The problem

The playlist group makes a gap on time if it knows the position. In 15 runs under faults, 187 of 728 gaps were late, and 20 sources got neither a listing nor a gap.

Three mechanisms told the group of a position that could not be opened: a last note for each channel, a loop that repeated it, and a relay through a peer. Each kept one position, and they disagreed on which.
An upload had a position only once a broadcast had cut it, and that needed funds, workers and a second gateway.

## What was chosen

- One table holds each channel's notes until the group has answered them: those under 6 s old, and the newest overdue. They go directly or through a peer, for every kind of sender. A sender's word that earlier positions are overdue is a note too.
- A segment that waits for its position is noted at 5 s, whatever it waits for.
- A file that was refused, or held through an outage or a pause, is looked for in the group's record at 5.8 s. If it is not there, the gateway takes the channel and notes a gap. That takes three commands and no broadcast.
- When a channel's uploads begin a new epoch, the group makes gaps of the positions that the last one left with no file.
- After a long outage [viewers' reads wait 1 s](../../bugs/ledger/read-overtakes-another-gateways-note.md) for the notes.

In calm nothing is sent. An upload that its owner has not answered after 3 s costs its forwarder one command.

## Options that lost

| Option | Why not |
|---|---|
| Let a gateway with no peers cut files as usual | Four checks of fitness would need an exception, and a broadcast still needs the money group and a seat. Not built |
| Note a refused file's position without taking the channel | The record would lack the file, so the next owner would list its retry after its gap. Not built |
| Note every segment that has no position after half a second | A ledger that is only slow would get half as many commands again. Not built |
| Keep `Skip` for missing uploads | It also makes a gap of a late retry that is still being transcoded. A note spares a position with a deadline of its own |

## What the simulation found

The rule is that once a living node that had a segment has reached the group for 300 ms, a read 6 s after ingest shows it or its gap. The simulation runs the real senders, servers, table and playlist machine, around a model of the pipeline.
It has two mixes of faults for uploads. Publishers, RTMP and SRT kept the rule from the first run on.

| After | Seeds that failed |
|---|---|
| The table, and gaps for refused files | 6 of 300 |
| Overdue files stopped waiting for missing ones, and files that wait for the group were watched | 4 of 1,200 |
| Files that are at a silent owner were watched | 13 of 3,000 |
| Such a gap was made at once, and [a passed file stayed passed](../../bugs/uploads/passed-file-comes-round-again.md) | 11 of 4,000 |
| Records aged through outages, and a new owner noted the positions with no file | 3 of 4,000 |
| A note without media stopped standing for earlier ones | 1 of 4,000 |
| The group made those gaps itself | 1 of 1,000 |
| A file that a pause had held stopped waiting 1.2 s for a stalled one | None of 300, each run 25 times |

Four guesses were wrong.

- I noted a refused file with its true date, to leave a retry its last 400 ms. The retry then needed two positions and had one, and was answered 200.
- I had the new owner note the position before each pending record. But a record does not say where it begins if its first part is the missing one. Only the group knows.
- I took any overdue note to cover all before it. One that only names a position does nothing if another segment has that.
- I trusted a record's age. The group's clock stands still in an outage, so a broadcast seemed to have begun after the files that it had lost. Records now age by the leaders' wall clocks. If those are wrong, a file can wait too long or not long enough for a missing one.

Making gaps of positions with no file, and ageing records, begin with version 7. Until then, such a position's gap can wait for the next file's deadline.

## On real processes

The outside checker ran its mix of all faults for 76 s on three cores, with six new seeds. A gap is late if an answered read lacks it 6.5 s after it was sent.

| Build | Late gaps | Late listings | Sources with neither |
|---|---|---|---|
| The last release | 3 of 95 | 0 of 6,931 | 0 of 5,770 |
| This | 5 of 110 | 0 of 6,926 | 0 of 5,773 |

So these runs show no gain: their seeds hardly met the faults that were mended. Three of the five were [in a paused gateway](../../bugs/ingest/segments-that-nobody-can-report.md), and showed within 250 ms of its waking.

The other two were [uploads that had been refused for funds](../../bugs/uploads/refused-files-become-late-gaps.md). [Later runs](../measurements/late-gaps-traced.md) had more outages.
