# A simulation of lost video

Code: `internal/recording/sim`. It [replays a seed exactly](../ledger/replaying-the-cells-simulation.md), as the cells' simulation does.

## What is real

Publishers' and ingest processes' intake, the push protocol, uploads and their forwarding, gateways' keeping, recorders with their spools and keepers, the store's layout, and the state machines of both ledger groups.
Raft, the workers, the gateway's pipeline and the network are models. No two frames of a run are alike. Each must be in the store once unless an order forbids it, and then never.

The oracle goes by what senders and staff did. A frame within a segment or so of an order may be stored or not, and so may those that [the manual](../../../docs/tasks/export-kept-sources.md#what-is-kept) excepts. Each such frame has a named excuse, and a run counts those that are missing by it.

## What it found in the cures

| Lost, or wrongly kept | Now |
|---|---|
| A file that waited for the ledger, and was then refused for a later order or sender | It is kept, and the recorder judges it |
| The same, when the refusal came from the gateway that it was forwarded to | The first gateway keeps it |
| A file that waited while recording was turned off | It has the terms of its arrival, also when forwarded |
| The last files of an outage, taken for a stranger's, since the record's clock had stood still | Only a file that did not wait is one |
| Files from before a broadcast's first, given positions of a deleted recording | They get none |
| Files that a woken gateway read at once, with one date, length and size, and so one name | Their numbers spread their dates |
| All of an overload, when recording was turned on in it. A sender then only asks for room | That answer has the terms |
| A file from after an `end`, dated by a paused forwarder as early as it could be | Its doubt is restored |
| An ended uploader's file, vouched for by its successor's listings | Only earlier ones count |
| A file that was listed 13 s late, since nobody read it while its cell was dead | It is read ahead |

It also found [an older bug](../../bugs/uploads/ended-uploader-returns-by-a-late-retry.md). Most of these came in under 1 seed of 300, so CI's few seeds do not guard them. Run thousands after a change to `internal/ingest/upload`.

## Results

**2 of 5,000 fresh seeds still fail.** At `00cabf38`, 12 of the first 5,000 did.

| Seeds | Code | Failed |
|---|---|---|
| 0 to 4,999 | After the first fixes, which were made on these seeds | 0 |
| 5,000 fresh ones | The same | 5 |
| 4,000 fresh ones | After those five were fixed or explained | 9 |
| 5,000 fresh ones | The same, with the last three exceptions below | 2. One more did not start, since players drew the same name for a temporary folder. Each now has its own |
| 0 to 1,499, and 1,500 fresh ones | Once [an older order](../../bugs/recording/older-order-discards-an-outages-uploads.md) no longer cost uploads | 0. That is too few to show that the open cases below are gone, and none of them was worked on |

So a range that has been used for fixing proves little. Always end on a new one.

Each fix has its entry: [an ended uploader](../../bugs/uploads/ended-uploader-taken-for-its-successor.md), [late retries](../../bugs/uploads/late-retry-outlives-an-end.md), [a later sender](../../bugs/uploads/file-dropped-for-a-later-sender.md), [a lifted suspension](../../bugs/uploads/not-kept-under-a-lifted-suspension.md), [two broadcasts](../../bugs/recording/cut-in-two-broadcasts.md), [terms](../../bugs/recording/terms-of-the-next-key.md), [paused gateways](../../bugs/recording/sources-that-pass-an-order.md), [a dead gateway](../../bugs/recording/sources-sent-only-to-a-dead-gateway.md) and [the "hang"](../../bugs/recording/stored-source-copied-back.md).
Most have a story in `stories_test.go`, which plays the case on purpose. Two faults were the simulation's own: a gateway never learnt of recorders once a lost cell's had joined, and a listing was timed when its paused gateway read the answer.

| Still open, with no test | Seed |
|---|---|
| A file from before its broadcast's first is given a position of a deleted recording, and is erased with that | 301350 |
| An uploader begins at a paused gateway just after an `end`. Its files are dated as early as they can be, so it seems to have begun before | 302098 |
| The only recorder that had a forbidden first try loses its disk, and the late retry is kept | 202138 |

### The oracle's exceptions

Free frames fell from 20% to 17%. Of the 7.7% that are free and missing, nine tenths lie beside an order, came while a later sender was on air, or reached no gateway.

| Narrowed | Before |
|---|---|
| A frame that viewers got is owed, unless an order is near or its cell was lost | Any excuse freed it |
| 409 and 410 excuse a file only after an earlier uploader with no id, and never "failed before" | Any second sender with no id |
| A cut-off gateway excuses one only if it missed an order | Any new sender there |
| A sender that outlasts a stop is owed once it has been listed again | It was free for good |
| A retry through another cell is stored once | It could be twice |

| Widened, each after a seed failed | Why |
|---|---|
| A cut-off gateway has missed "recording on" | The manual said so only of senders |
| A stream that never got on air is kept beside a rival. An uploader has a broadcast though an outage keeps the answer from it | The oracle was wrong |
| A file gets 402, or comes while an earlier sender is still on air | The manual says so |
| A file is both listed and kept, if its gateway came back while the channel was suspended | Nobody can ask the group then |
| A file that a fault held up, while two uploaders with no id had the same names, may be lost, doubled or kept past a stop | **A known issue, and no cure.** It was 4 of the 9 failures above, and excuses the loss of 0.3% of all frames |

| Planted fault | Seeds that catch it |
|---|---|
| Sound alone is not kept; an uncut upload is not kept | 13 and 8 of 24 |
| An order holds for what came before it; for nobody; recording off is ignored | 9, 3 and 2 of 16 |
| A recorder deletes what is not stored; a single copy is not repaired | 13 and 20 of 24 |
| An upload loses its age | 5 of 24 |

"For nobody" was caught in 0 of 24 seeds at first, so it has a plan of its own.
