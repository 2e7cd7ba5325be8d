# A starved worker finished jobs that had long been cancelled

**Found by** a model's trace of the outside checker's `starved`, ticket by ticket.

**How it showed.** Ten workers shared a core with 60 busy loops for 25 s. As they caught up, they sent 687 results for segments that were gaps, many over 7 s after the segment's end. No listing could have been copied, so the broadcasters paid for all of them.
Other results came after their listings, and so [needed the allowance](late-result-or-copy.md).

**Cause.** A worker gave its engine a source's end as soon as it read the trailer. The cancel, or the end of the link, was already in its socket, some messages further on. The engine's goroutines then raced the reader for what CPU there was, and often won.

**Fix.** The engine gets a source's end only once the reader has dealt with all that had reached the machine when the trailer was read. That is a count of bytes, fixed at that moment, so a busy link cannot put it off. Usually nothing is waiting.
The same 12 s of that scenario then had 101, 116 and 295 such results, in three runs, the last on three cores and not five. They also cover the start of the next fault.
Over the whole scenario the gain is small, since [its other faults](paid-for-and-not-listed.md) vary so much: 872 renditions of gaps were paid for before, and 728 to 803 after.

| Considered | Why not |
|---|---|
| Drop a finished result whose cancel is waiting | The work is done by then, and is usually paid |
| A deadline in the trailer | The worker's clock is not the gateway's, and a paused worker cannot tell how long a message lay unread |
| Void what comes after the 6 s | A result on a slow line is honest work, and P8 pays it |

**Tests.** `TestTaskIsNotFinishedWhileItsCancelWaitsToBeRead` in `internal/worker`, and `TestAfterReadingWaitsForWhatHadArrivedAndNoMore` in `internal/transport`.

**Cost.** One system call for each trailer, or 32 on a link with lanes. A trailer's last chunk waits for the messages that had come behind it.
