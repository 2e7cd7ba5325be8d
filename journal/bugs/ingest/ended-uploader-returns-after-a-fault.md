# An uploader that `channel end` took off the air came back after a fault

Replaced by [Uploads are placed by timestamps](../../decisions/ingest/uploads-without-laps.md).

**Found by** a tester, in 4 of 4 runs: after a restore, stock ffmpeg that had gone on uploading was listed and billed again. Looking for its kin, I got the same from a plain 25 s outage of the ledger, and from a restart of its gateway 50 s after the order.

**Cause.** An order holds until the uploader pauses for 12 s. A pause was any time in which this gateway had judged none of its files, so an outage was one.
A restarted gateway knew only the last file from before the order, and took one that was over 10 s further on for a stranger's. A restored playlist group has not even that file.

**Fix.** The files themselves say whether their sender paused. If numbers are missing, and the timestamps have kept up with the clock, it has not. A gateway keeps the uploaders that it is refusing when it starts afresh after a restore.

| Other way | Why not |
|---|---|
| Note each request that fails in an outage | It misses a gateway's own time down, and a request may be another sender's |
| After a restore, refuse every uploader in mid-stream if the channel was ended since the backup | A broadcast that was rightly begun after the order would stay off for good, and ffmpeg would not notice |

**Tests.** Three new stories of `TestAnOrderKeepsOutAnUploaderThatJustGoesOn` failed before the fix.

My first fix passed those and failed on real processes. It timed a file from when it was judged, and files wait out an outage in the gateway. A fourth story covers that.
A second tester then found two more faults, each now a story. Files that had waited were judged newest first, and one over 10 s older was listed. And my fix kept off, for good, a sender that had truly paused but names its files by the time of day. Numbers that rise faster than files can have been made now prove nothing.

## Numbers that wrap or follow the clock

Such numbers cannot show that their sender went on, so an outage was still its pause. After a 40 s pause of the ledger, 10 of 12 kinds of stock ffmpeg were back on air: all but the two that count their files.
Nothing in the files can mend that, since one that counts seconds and has truly paused sends the very same ones. Only the gateway knows the difference.

**Fix.** Each gateway notes when it last may have missed an upload: at its start, after a pause, and at each failed call of the playlist group or refusal for its own trouble. A forwarded request brings that time along.
A silence before it is a pause only if the files show one. So the first of the other ways is taken after all: its start covers the time down, and the note is of no sender's.
Under reset timestamps, a punctual 0 after the last number of a known lap is a wrap, and no restart.

| What failed | Cause | Now |
|---|---|---|
| About one run in ten of the new test | A waiting file was known only while it was its sender's newest, and each waiting file judges the others | The last 64 are remembered |
| Wrapping ffmpeg, on real processes | A lap's last file waits for the 0 that is arriving, and was a stranger's once that had been refused. It needed no outage, only 30 s since the order | The same |
| Five of 24 such senders, in two runs | The record has only the start of the file that an order meets, so the next seemed late, or not to follow it | The gateway's own copy of that file counts |
| An order that met a file 0, as a tester found | The rest of that file was taken for its film, sent again | It is the file that it began as: `TestAnOrderHoldsWhicheverFileOfALapIsArriving` |

All 12 now stay off through a 40 s pause of the ledger, or of their gateway, and come back after a true pause.

**Tests.** `TestAnOrderOutlastsAnOutageThoughFilesAreNumberedByTheDate` and the three after it, of whose 96 stories 58 failed, and `TestAnOrderHoldsThoughWrappedFilesAreSentAsTheyAreMade`.
The first had been marked, and is rewritten. It had no outage, only a sender that was silent for 24 s at a healthy gateway, which the story "until it pauses, though its numbers count seconds" lets back in.

**What stays.** `rotate-key` and `suspend` hold through all of these.

- A restore that the gateway's process does not outlive.
- Under reset timestamps, an order that comes before the first wrap. The next 0 is a restart to all appearances.
- A sender of such numbers whose files reach no gateway for 12 s, and then one that had no trouble. That is a pause to all appearances.

**Cost.** Up to 4 KB for a day, for each uploader that goes on after an order. If its files cannot show a pause, one that it makes during an outage does not count. It must pause again, or use a new id.
So must one that wraps, resets its timestamps, and restarts under its old id during an outage or just when its next lap is due.
