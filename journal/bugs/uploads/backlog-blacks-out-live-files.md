# A backlog of retries made gaps of the live files behind it

**Found by** an outside test. A cell was out for 70 s and then emptied, while an uploader retried every file. On a healthy network, 26 of its next 30 live files were gaps.

**Cause.** The 35 retries came at once, and used up the 60 s lead of the limit on speed. Each live file waited behind the rest for over 6 s, was charged too, and became a gap. So the queue shrank by only 0.1 s a second. Any uploader that sends a backlog of over a minute beside its live files met the same.

**Fix.** If a file must wait for the limit, and that would make a gap of a later file which came in real time, it is a gap itself, at once. So are the rest before the live one. Such gaps use no worker, and count against a lead of ten minutes instead. None of the 30 is a gap now.

| Option | Why not |
|---|---|
| Never hold a file that came in real time | Three quarters of its length counts as real time, so a sender could go at 1.33 times for ever |
| Charge no file that is overdue | Live files are still gaps until the backlog has passed, at 1.1 times real time |
| Give way whenever a live file waits | A film that is sent three files at a time looks live once it is slowed, and would lose files that are listed today |
| Credit the time for which the sender was unheard | The limit guards memory that all channels share |

**Left.** A gateway that starts afresh forgets the tries that failed, and the lost broadcast has no positions to give them. So the retries within the lead are listed late (15 in the run), and on a recorded channel their first tries are kept too.

**Tests.** `TestABacklogOfUploadsThatIsOverTheLimitOnSpeedCostsNoLiveFile`, and `TestAFilmThatIsUploadedThreeFilesAtATimeIsOnlySlowed`.

**Cost.** A sort of the channel's waiting files, only for a segment that the limit would hold.
