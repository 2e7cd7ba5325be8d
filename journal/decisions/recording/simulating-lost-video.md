# A simulation of lost video

Code: `internal/recording/sim`. It [replays a seed exactly](../ledger/replaying-the-cells-simulation.md), as the cells' simulation does.

## What is real

Publishers' and ingest processes' intake, the push protocol, uploads and their forwarding, gateways' keeping, recorders with their spools and keepers, the store's layout, and the state machines of both ledger groups.
Raft, the workers, the gateway's pipeline and the network are models. No two frames of a run are alike. Each must be in the store once unless an order forbids it, and then never.

The oracle goes by what senders and staff did. A frame within a segment or so of an order may be stored or not, and so may those that [the manual](../../../docs/tasks/export-kept-sources.md#what-is-kept) excepts. That is 20% of frames, since a run is mostly faults and orders.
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

## Results

**It does not yet hold for 5,000 seeds: 12 fail.** That run was of the code at `00cabf38`, give or take other packages, with 1.26 million frames. I have not traced these.

| Broken | Seeds | Sender |
|---|---|---|
| A frame is lost | 475, 3579, 3746, 4117, 4484 | An uploader |
| A frame from after a stop is kept | 3026, 3767, 4593, 4790, 4862 | An uploader, which retries in four |
| A frame is kept twice | 2921 | An uploader that retries |
| The recorders do not finish | 3172 | |

I suspect that a retry, which comes late, makes its sender seem to have begun after the order. Any change gives each seed another run, so one of CI's seeds can fail by chance, in perhaps 1 commit of 15.

| Planted fault | Seeds that catch it |
|---|---|
| Sound alone is not kept; an uncut upload is not kept | 13 and 8 of 24 |
| An order holds for what came before it; for nobody; recording off is ignored | 9, 3 and 2 of 16 |
| A recorder deletes what is not stored; a single copy is not repaired | 13 and 20 of 24 |
| An upload loses its age | 5 of 24 |

"For nobody" was caught in 0 of 24 seeds at first, so it has a plan of its own.
