# Staff give a lost channel's recordings to its namesake

## The problem

Recordings are filed under their channel's creation ID, so that a deleted channel's video never reaches a later one of its name. If a restore loses a creation, the channel that staff enter again has another ID. Its recordings could be erased, but never played.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A channel takes over any recordings under its name that the ledger does not know | The lost channel may have been private, deleted, or another customer's in the same account. Only staff's own records can say |
| Create the channel again with the lost ID | It may be on air again before anyone notices, and its new recordings would then be the orphans |
| Move the objects | It copies terabytes, and a recording's number is part of its public ID, so the two channels' numbers would clash |
| **The channel's record lists the IDs that it has adopted** | Taken. Nothing in the store changes, and old links work again |

## The decision

`tombola recording orphans` lists the lost creations under a channel's name and account, and `recording adopt` adds one to its record. Gateways and the API pass that list to the recorders.
A recorder looks for a recording under each creation, and the random part of its ID says which is meant. One that is adopted is always private, and so is a clip of it. Retention, totals and the channel's deletion cover them.

The ledger refuses before the restore's release, since a fuller archive may yet bring the creation or its deletion. It also refuses the ID of a channel that it knows to be deleted.

## Wrong guesses

The marked test asked for the new channel to get the lost ID by itself. No rule can do that, since the ID comes from the first stream key, which was lost too. Its replacements ask for the outcome: `TestAChannelWhoseCreationIsLostHasItsRecordingsOnceStaffAdoptThem`, and on real processes `TestStaffGiveALostChannelsRecordingsToItsNamesakeAsPrivate`.

A damaged recording can be deleted by any ID that has its number, since its own ID cannot be read. With two creations, that could have erased the wrong one. If both cannot be read, the deletion now fails.

## Limits

- The channel must have the same name and account, since proofs and keys carry those.
- A verdict that comes after the restore [reaches them](../../bugs/restores/verdict-misses-a-lost-channels-recordings.md) only in the cell that it was filed in, if the namesake is created later.
- A later restore that leaves the adoption out lists it for staff to enter again.
