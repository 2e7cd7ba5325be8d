# A flipped bit in a head of version 6 was believed

**Found by** a tester: [a recording was erased, private video was served, and a channel stopped](damaged-pack.md). New heads got a checksum. Those in the store have none, and one that is added now would bless whatever is there.

**Fix.** Such a head is held against what else is known (`internal/recording/unchecked.go`).

| Field | Held against |
|---|---|
| The manifest: id, pages, readiness, withdrawals | Its signature |
| Durations | The manifest's |
| `private`, and tags | The encoding. A false flag is never written, and fields are in order, so a head must encode to its own bytes |
| The next position | The last entry's, which is signed. It is corrected |
| The date that retention goes by | That of the pack before, which is usually 65 s earlier. The later of the two counts |

The last two are corrected and not refused: where two copies differ, either may be the damaged one.

**Tests.** `TestNoFlippedBitInAnOldHeadErasesOrOpensARecordingOrStopsItsChannel` flips each bit. `TestAnOldHeadsDamagedDateErasesNoRecording` runs the sweep.

**Cost.** A check of two signatures for each such head that is read, and one more head before an erasure.

**Still open.** Its shown dates, size, counts and ladder are believed (`TestNoFlippedBitInAnOldHeadChangesHowItsRecordingIsDescribed`, marked as failing). The totals could be summed again, at up to 169 reads for each row of a list.
Nothing else has a rung's bitrate, a tombstone's position, or the date of a recording of one pack, so those cannot be checked at all.

**Summing again was then built** ([the patch](old-heads-summed-again.patch)). Of 2,632 flipped bits, those that change the totals fell from 95 to 0. The 93 that change the ladder stayed, so the test would still fail. The patch sums only where a writer reads its tip. To mend what lists show, every read of an old head would have to read all its pages, and a page's sizes are not signed either. It was not kept.
