# A segment's request, states and result

## The problem

`scheduler.Segment` had 54 fields. Its owner filled in 21, the scheduler wrote 6 for the owner to read, and the rest were private. Three of the owner's could be set again at one moment, which only a comment said.
The fleet's segment embedded it, and the pipeline's `transcoding` embedded that. So three packages and three goroutines shared one object, and `t.Outputs` or `t.Resent` did not say who might write it, or when.

Where a segment stood followed from one stage and seven flags. `proposed` stayed set when the stage went back, and `gap` could be set beside it.

## The design

**The scheduler** takes a `Request`, which never changes, and then an `Input` for each chunk. It gives back a `Result` by value. `Segment` has no exported field.

| State | Values | It replaces |
|---|---|---|
| `stage` | arriving, ended, rechecking, done | The old stage, and `wasDone` |
| `listing` | unproposed, proposed, listed, gap, gapAfterProposal, unwanted | The stage `listed`, and `proposed`, `gap` and `unwanted` |
| `scrutiny` | bySample, everyJob, everyJobAndReferee | `checksAll` and `mayHaveFailed` |

`placedOnce` went too: the preferred engine is simply forgotten after the first try. `segment.go` has the segment's life in order, `request.go` all that crosses the boundary, and `states.go` the states.

**The fleet** carries calls to the scheduler's goroutine, and results back on a channel. Links' readers get the newest input through one atomic pointer, where they had three.

**The pipeline** decides an immutable `plan` at the first frame. A `transcoding` adds what has come, what it holds, and one `phase`: following, closed, bought, abandoned or handedBack.
That replaces three flags, and a fourth that was passed through seven functions. `process` names each step, and the file that has it.

`planJobs` is the one place that decides which rungs get a job. Funds, memory, admission and the listing all follow from its answer, so rungs on demand can change that function's inputs and nothing downstream. A rung that has no maker at all will need one more case in `madeAs`.

## Before and after

| | At `6ed46092` | After |
|---|---|---|
| `scheduler.Segment`: fields, with embedded groups counted as one | 54 | 10 |
| With the groups' fields, and the request and shortfall as one each | 62, of which 14 flags | 34, of which 2 flags |
| Of those, exported | 27 | 0 |
| `Request` and `Result`: fields | | 17 and 6 |
| `scheduler.Segment`: methods | 23 | 28 |
| `fleet.Segment`: fields and methods | 7 and 6, and all of the scheduler's | 6 and 6 |
| `transcoding`: fields, with embedded groups counted as one | 22 | 10 |
| With the groups' fields | 25, of which 6 flags | 22, of which 3 flags |
| `transcoding`: methods | 25 | 22, and 5 of `plan` |
| Lines without tests: scheduler, fleet, pipeline | 5,557; 1,787; 3,266 | 5,736; 1,774; 3,415 |
| Uses of a unit of time in them | 56; 10; 17 | The same |

The review expected this to save lines. It added 315, mostly comments and the headers of five new files. The amount of state is about the same: what changed is who can write it.
`submission` has 5 fields and no flag, and was already a request with a result, so it was left alone.

## Is it the same scheduler?

A test build hashed every message to a worker, every void, charge and result, with its time, in each of the 903 worlds that the scheduler's tests simulate. That is 12.9 million events, with 60 seeds of cheats. Maps of channels were walked in order, so that runs repeat.

900 worlds had the same hash before and after. Two others follow the order of a Go map. In the last, the test calls `Listed` on a segment that was closed early, which the pipeline never does, and the two states are now one.
The lab's model of two gateways gave the same waits and counts of tasks.

Three things differ on purpose.

- After `CheckAll`, a retry is not given to a worker that nobody could check. That was already so for a resent segment.
- Jobs that are abandoned during a later review count as abandoned for the bill, as they do before the first.
- A source that comes whole is priced by the picture that its full check found, as one that arrives is.

## Speed

Old and new ran in turn, on three cores of a shared machine. The new build had other changes too.

| | `6ed46092` | After |
|---|---|---|
| `BenchmarkScheduler`, 600 channels, µs a segment | 56.7; 58.2; 55.3; 63.8; 61.4 | 59.2; 55.7; 61.6; 60.6; 60.5 |
| The same, 6,000 channels | 73.8; 69.4; 72.5; 74.8; 67.1 | 67.5; 68.0; 67.3; 72.5; 67.9 |
| Allocations a segment | 97 | 98, for its `End` |
| `smoke`: wait at p50, ms | 31.4; 32.7; 33.1 | 32.9; 31.9; 32.3 |
| At p99.9 | 61; 76; 77 | 78; 58; 78 |
| Channels for each core of a gateway | 408; 409; 407 | 414; 424; 420 |
| A gateway's most memory, MB | 136; 134; 136 | 142; 143; 148 |

The wait and the CPU are as they were. **The most memory is about a tenth higher, and this change is the cause.** The commits just before and after it had 132, 134 and 133 MB against 145, 149 and 149. On a busy machine they had 143 and 145 against 147 and 150.
In one profiled pair both allocated the same, 182 and 184 MB, but the new build had made 15 collections and the old 14. So it may only be where the last collection falls in a run of 36 s.
In one pair of 96 s the collector's goal was 99 MB for both, so the live heap is the same there. The peak was still higher, 164 MB against 153, and that is not explained. No run was made at real sizes.

## Options that lost

| Option | Why not |
|---|---|
| One state for a segment's whole life | Its work and its listing move apart: a segment can be rechecked while its first proposal may still commit. One list would need most of their 24 pairs |
| One state for both kinds of gap | A rerun is filed with the ledger only if viewers may have had the output. Merging them would have changed that |
| Embed the request in the segment, so that `seg.Header` still works | Go promotes exported fields through any embedding, so the pipeline could still write them |
| Keep `Done` as a closed channel, and the result in the segment | The scheduler goes on writing a failure's cause after the segment is done, while the pipeline reads it |
