# What became of an upload

Replaced by [one owner and one cursor](../../decisions/ingest/upload-owner.md).

The design behind several fixes. Each has a page of its own, which links here.

## What was wrong

The answer to a retry was guessed: from a sum of durations with 250 ms of slack, from a checksum of the first picture, and from one gateway's memory. Gaps were not remembered at all, and the rest for only 33.5 s.
A segment could span two uploads, so a 200 could leave frames in one gateway's memory.

## The record

A segment now ends with each upload, and its lease names the upload. When the last frame is cut, the gateway tells the playlist group the upload's hash and how many segments it made.
The group counts what viewers are shown of it. A retry at any gateway is answered from that:

| The record | Answer |
|---|---|
| As many listed as were made | 200, `listed` or `partial` |
| A gap | 503, or 410 once a later upload has come |
| Some listed, and some still undecided | The gateway waits, and asks again |
| Some listed, and the rest never will be | 410 |
| Only undecided positions at the playlist's end, or none | It is taken, at those positions |

A gateway's own history is used only while its broadcast is the channel's newest, and any new numbering starts a new broadcast, so the group sees every change of sender.

The hash was first meant to ride on the last segment's listing. But a streamed upload's last segment can be cut before its request ends, so the hash has a command of its own, which runs beside the transcode.
If the gateway dies in the moment between the two, the retry gets 410 for an upload that is whole. That errs towards no false 200.

## What cannot be told

An encoder that restarts after fewer than eight uploads, without ending its broadcast, and sends the same bytes under the same numbers, makes exactly the requests of one that retries them.
No rule can list the one and not the other. It gets 200, which is true: those frames are listed, once.

## Cost

One more playlist command for each upload, and one more for an upload that is first at its gateway or out of order. About 3.5 KB of the group's state for each uploading channel.
Files that are not a multiple of 2 s make short segments, and so more jobs: twice as many for files of 1 s, and a third more for 3 s. `Tombola-Remainder` is gone.
An upload that lost its position in a ledger outage is no longer listed when it is sent again.
