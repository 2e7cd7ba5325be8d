# A simulation of lost video

Code: `internal/recording/sim`. It [replays a seed exactly](../ledger/replaying-the-cells-simulation.md), as the cells' simulation does.

## What is real

Publishers' and ingest processes' intake, the push protocol, uploads and their forwarding, gateways' keeping, recorders with their spools and keepers, the store's layout, and the state machines of both ledger groups.
Raft, the workers, the gateway's pipeline and the network are models. No two frames of a run are alike. Each must be in the store once unless an order forbids it, and then never.

The oracle goes by what senders and staff did. A frame within a segment or so of an order may be stored or not, and so may those that [the manual](../../../docs/tasks/export-kept-sources.md#what-is-kept) excepts. That is 19% of frames, since a run is mostly faults and orders.
Also free are an uploader's files that are taken for those of the sender before it, which has no id or whose files waited out the same outage.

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
