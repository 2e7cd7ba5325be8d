# Recorders copy what they lack from each other

## The problem

During an outage of the store, each overdue segment was put on two disks once, and never again. With one disk wiped and later the other, a run lost 49 segments. A recorder that restarted in an outage could not serve its live playlists either, since their index was only in the store.

Both have one cause: what a recorder's disk should hold was written once, as it came by, and nothing compared it with what the disk did hold.

## The decision

Every 5 s, a channel's owner and its backup each repair their own disk (`repair.go`):

1. Ask the other for a later tip. An owner that writes the packs need not.
2. Save the tip, and any full page that the disk lacks. Pages come from the pack just written, from a peer, or last from the store.
3. Look for each spooled file. A start also compares each file's size with its header, since files are not synced.
4. For each hole in the queue, copy the segments that another recorder has.

A feed now also names the channels that have segments on anyone's disk. Without that, a wiped recorder never heard of a broadcast that had ended during the outage.

A tip from a disk or a peer is only read from. Each pack still follows a tip that the store gave.

## Options

| Option | Why not |
|---|---|
| The survivor pushes its segments | It must learn what the other lacks, and only the other knows. Not built |
| A peer lists all that it holds, and custody fetches from that list | The list grows with the outage: 120 kB a channel after ten minutes, at every check. And two recorders that each "can still fetch" a segment would wait for each other. Not built |
| Only the owner saves the index | It mends a restart, but not an empty disk or a dead owner |
| The backup reads each tip from the store | Four more requests for each pack |

In calm it costs each of the two recorders one file of up to 60 kB for each pack, which is under 1% of a 6 Mbit/s channel. The store sees no more requests than before.

## Limits

While the store is down, the segments that are already in it cannot be read, and a broadcast that begins has no recording yet.

## How it is tested

Both tests were written first, and all 12 of their cases failed. `TestEveryDiskMayBeLostInTurnDuringOneOutageOfTheStore` loses each disk 30 s after the other, in four ways.
It also showed that a backup went on reporting a store's failure after the outage, since it had no more turns at the store.

`scenarios/recording-disks.yaml` wipes all three recorders in turn while MinIO is down, with gateways and ledger nodes failing too. In one run of 8,054 segments, none was lost.
`recording-outage.yaml` lost none of 26,055. In `recording-full-bitrate`, the recorders took 0.124 cores, against 0.092 to 0.115 before. That run had only two busy cores, and its gateways refused 9% of the segments, so it comes to about 425 channels for a core.
