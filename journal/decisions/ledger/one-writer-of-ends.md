# Only the catalog counts a channel's ends, and the playlist group ends a broadcast once for each order

Code: `money/cellorders.go`, `playlist/cellorders.go`, `cell/controls.go`, `gateway/registry/ends.go`. Version 8's rules are in the files named `v8_`.

## The problem

A channel had one count of ends. The money group raised it by one, and a cell that had lost the money group by 1,024. The playlist group ended a broadcast if the count had risen.
With two writers, a new order could look old. [It did](../../bugs/ledger/confirmed-end-does-not-hold.md), in two ways, and each earlier cure had added a step: a higher leap, a read of the playlist group, an extra end at the merge.

## The design

| Fact | Its one writer |
|---|---|
| The count of ends, and the ids and dates of the last 16 | The catalog. A cell's order adds one, like any request |
| An order that the catalog lacks, with its own flag of suspension | The cell. It has an id and a date, and no count |
| Whether a broadcast ends | The playlist group, once for each id, whichever group brings that first |

An order's id is a hash of its caller's key and its whole request, so both groups give it the same one.
A cell's order ends whatever is on air. A rise in the catalog's count ends a broadcast that began below it, unless the group holds an order of the cell's for each step.
Senders still compare one number: the catalog's count, and one for each order that it lacks. That does not change at the merge, and whether an end holds no longer rests on it.

The group lets go of an order when the catalog names it. If it never does, since it refused the order or 16 more came first, the cell says so once it has the money group's answer.
A channel does not move while its group holds an order, so none travels.

## The options

None but the chosen one was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| Have the money group's `end` wait for the cell's orders, as `resume` does | It needs the cell's report for every end, and leaves the case of a lost cell's heir |
| Two counts, one for each group | A channel changes cells, so the second would have several writers too. And a request that both groups take would end two broadcasts. A paused leader makes that the usual case, since it commits the call when it wakes |
| Only the playlist group counts, and gateways read the count there | It is the purest. But each admission would need that group, so no encoder could connect in an outage, and have its sources kept |
| Ids alone, with no word from the cell | My first draft. A list that overflows would leave a channel suspended for ever, or have every new sender taken for ended |

I had also meant to hash only the key and the `request_id`. A caller who used one id for two requests would then have had the second confirmed and ignored.

## What it costs

- A channel's record grows by about 20 bytes for each of its last 16 ends.
- An order that has left those 16 before its playlist group hears of the merge ends one more broadcast.
- `resume` still waits for the cell's orders. It needs the cell to lift the cell's flag.
- The leap, its merge and the read of the playlist group stay, 100 lines in all, for old logs and until `finalize`. Until then the bug stays too.
