// Package record is the lab's account of a run: what broadcasters, workers, viewers and
// ledger clients sent and got back, and which faults were made. It holds nothing that the
// system says about itself, other than its answers to those clients.
//
// # Layout
//
// A run's folder holds run.json (a [Run]: who took part) and events/*.rec, one file for each
// start of each lab process. [Read] visits all events. Within a file they are in the order
// in which they were written; between files there is no order but their times.
//
// # Times
//
// A [Time] counts from the end of the warm-up, so the warm-up is negative. It is taken on the
// monotonic clock of a lab process, never from a node under test. On one machine, times of
// different processes agree within microseconds; on several, within [Run.ClockError]. A request
// took effect between its Sent and its Received. A paused or starved worker notes a frame when it wakes,
// not when the frame was sent: the [Fault] and [LinkStall] events say when that was so.
//
// # What there is for each promise
//
//   - P1, one history: [Playlist], from the observer and from viewers, through all gateways.
//   - P2, gaps at 6 s: [Segment] says when a position was ingested and sent, and [Playlist] when it
//     was still absent and when and how it appeared.
//   - P3, only checked and bound output: [Playlist] names each listed hash. [Reply] says who made
//     it and how, [Task] who else ran the job, and [Segment.Outputs] what is right. [Fetch] has the
//     hash of the bytes served, and [Proof] the chain that [proof.Proof.Verify] checks.
//     Sampling lets some wrong output pass: that breaks the promise only if the output was
//     malformed or unsigned, or had failed a check.
//   - P4, no ticket twice: [Task] has every ticket that a worker got, [Redemption] every answer.
//   - P5, no lost win: each [Redemption] that succeeded against later [Inspection] events.
//   - P6, no overspending: [Run.Accounts] and [Funding] against the books in [Task] and [Inspection].
//   - P7, bans: [Finding] and [Ban] against later [Task] events of that worker.
//   - P8, honest workers: [Ban] against [Reply.Quality]. A ticket was earned if its [Reply] was
//     Right, and reached the gateway before its rendition was listed. A [Cancel] that crosses a reply is
//     noted after it, and a [Disconnect] says that a reply may have been lost. A ticket won if it covers [ticket.Book.Point] of the seed in its round's [Draw].
//     The last [Inspection] shows what was paid.
//   - P9, listed bytes can be fetched: [Fetch] and [Proof]. After a failure a probe tries
//     other gateways and reads the playlist again, which shows whether the entry was still listed.
//   - P10, no pay for the network's trouble: each [Task] of a job against its earlier ones, against each
//     [PushAttempt] that failed, and against the faults. A task with an [Acknowledgement] must be void, and so must what
//     a ticket has beyond its price. A [Trailer] says which source a task was for, and so its price.
//   - P12, private video needs a token: [Intrusion].
//
// For parts, [PartList], [PartFetch] and [PartReceipt] stand for [Playlist], [Fetch] and [Reply].
//
// A [Playback] is what a viewer saw, and a [Mishap] what a broadcaster did wrong on purpose.
//
// # Real video
//
// An encoder writes a [Capture] for each two seconds, and a worker a [Source] for each that it is sent, with
// the bytes under sources/. After the load, the lab joins them into a [Segment] and an [Examination].
//
// # Format
//
// run.json has version 3. Earlier versions have no Trailer, so they cannot be audited.
// An event file is the line "tombola-lab-record/1", then frames: a kind byte, a 32-bit length and the
// event in the canonical encoding. Kind 0 ends the file. Frames go to a shared mapping with the
// kind last, so a process that is killed loses at most the event that it was writing.
package record
