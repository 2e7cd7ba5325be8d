# An object that cannot be read troubles only its recording

## The problem

A lifecycle rule moved a channel's old recording to Glacier. The channel's next broadcast was not stored, its lists answered 503, and its deletion erased nothing.
Recorders knew two kinds of failure. Damage is for good, and becomes gaps. Anything else was an outage of the whole store, to be waited out.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Take it for damage | The recording would be rewritten as gaps, though staff can restore it in hours. A withdrawal would count as done |
| Keep each channel's place in a small object of its own | One more write for each pack, a new format, and a rule can archive that too |
| Return a placeholder from every read of a head | Each caller that did not know of it would take the recording for deleted, and end or confirm things |
| **A third kind of error, `ErrInaccessible`, which a caller may turn into a placeholder** | Taken. A caller that does nothing still waits |

A refusal (400, 403, or a file's permissions) is inaccessible once it has come twice, with the store's label read after each. Any other failure must come eight times in a row, for the same bytes and with the label read after each.
That count was first meant for whole heads. A head takes five requests, so on a store that fails a quarter of them at random, about 1% of heads would have passed. For one request the figure is 0.25⁸, or 0.0015%. Both are calculated.

| Caller | What it does |
|---|---|
| The next pack | Goes on from the tip in memory, if that is as new. Otherwise it begins the next recording, from where recorders remember that the channel had come to, or else from its broadcast's start |
| Lists and totals | Leave it out, and count it as `unreadable`. Damaged recordings were left out silently, and are now counted too |
| Deletion | Writes a tombstone and erases it, without reading it |
| Retention | Dates an archived one by the store's `Last-Modified`, and any other by the next recording that can be read |
| A withdrawal | Stays pending, unless a later recording shows that the video cannot be in this one |
| A viewer | Gets 500 with the cause, and is not held as in an outage |

A sweep also goes on past a recording whose erasure fails. It used to stop for the whole channel.

## Limits

- If no recorder ran during a whole broadcast, and the recording before it is inaccessible, that broadcast gets no recording of gaps. Nobody can tell it from the end of the archived one.
- Retention otherwise uses only the ledger's dates. S3 refuses requests whose clock is 15 minutes from its own, which bounds the error here.

## How it is tested

`TestAChannelIsRecordedThoughItsLastRecordingCannotBeRead`, `TestALiveRecordingGoesOnThoughItsPacksCannotBeRead`, `TestAnObjectThatCannotBeReadTroublesOnlyItsRecording`, and on MinIO `TestAnArchivedRecordingHasADateAndCanBeErased`.
