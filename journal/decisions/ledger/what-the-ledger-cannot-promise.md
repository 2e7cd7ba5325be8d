# Where the ledger and its restores fall short of the brief, and why that stays

The brief wants acknowledged wins to survive any crash, and playlists never to go back. These exceptions were weighed by argument. Only those that link a bug had a fix built.

## One disk may be lost or old at a time, even of five

A node cannot tell an old disk from a good one, so it [asks its peers at every start](ledger-recovery.md). Take five nodes, and two runs in which A never answers again:

1. A power cut stops all five, and A's machine is dead. The four disks are good.
2. A, B and C commit a win. Then B and C come back with the disks that they had just before.

The four see the same in both. If they serve, the second run loses the win. If they wait for A, the first run never ends, and five nodes ride out less than they are bought for. The first fault is the common one, so they serve.

With three nodes, two lost disks can be both copies of a win. Nothing can bring that back but an archive on another disk, and the nodes wait until staff choose.

## A restore loses a second of tickets, and a minute of usage

A restore follows the loss of most disks at once, which is more than a crash. Whatever a person or a worker was told is in the archive before the answer. Gateways' lodgings are not, since every listing waits for one: a hung archive disk would then stop all video. Usage is counted by the playlist groups, for which the same holds.

Past a hole, no file has what was lost. A withdrawal unlocks again because the ledger cannot know whether the bank has paid it, and its id tells staff.

## After a restore, and behind a cache

[Positions no longer go back](../../bugs/restores/positions-go-back.md), and [gateways drop the lost playlists](../../bugs/restores/gateways-serve-lost-playlists.md). A cache can show a playlist that is a second old. That is what a cache is for, and two caches never agree to the moment.

## There is no way back to `0855db6f`

That release cannot read any later format, and a program that is in use cannot be changed. From `f416694f` on, a network [can go back](upgrades-on-air.md) until `finalize`.
