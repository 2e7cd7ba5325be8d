# Uploads that seemed to be listed after their 6 s

**Found by** the outside checker's `starved` and `links`, as segments that were still missing over 6 s after they were sent, and were then listed. A model traced all 23 of three runs.

**What they were.** Every one was an HTTP upload, and the checker counts from when its first request began.

| Cases | What happened |
|---|---|
| 20 | The uploader timed out or was refused after 4 s or more, and sent the file to another gateway. No read lacked it 6 s after that request |
| 1 | Its body took 9 s to cross a collapsed link, and it was listed at once |
| 1 | A read lacked it at 6.1 s, while every node was starved. A listing that was proposed in time can commit late |
| 1 | It reached its gateway 2 s before the retry of the file ahead of it, and was dated a segment's length after that one. It was listed 7.7 s after its own arrival |

No stream over RTMP and no publisher's segment was late, and no gap was filled.

**Why the retries stay.** A file carries no time of its own, so a gateway dates it by its arrival. To date a retry by its first try would turn into a gap what the uploader can still have listed, and often only a gateway that cannot reach the ledger knows of that try. A publisher states its segment's age, and has no such case.

**Why the last stays.** Files that arrive out of order are also what an encoder sends as it empties a backlog. Those must wait their turns, or most would become gaps.

**Test.** None, since nothing was changed. `docs/promises.md` now says when a retry's 6 s begin.
