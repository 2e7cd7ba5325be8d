# The store's answers are checked against an ID that the ledger keeps

## The problem

Testers found five ways to lose video that had one cause: a recorder believed whatever was at the store's location. A mount point with nothing mounted, a folder that could not be listed and an answer that was a minute old all passed for the store's present state, and copies were dropped on their word.

## The decision

- The money group keeps the ID from the store's label, and each location that has worked. It takes the first, and never another. Each recorder keeps the same on its disk, which covers a network that has not finalized version 7, and a restore to a time before the record.
- A store is labelled only when a feed says that the network has none. At a location that has worked, a recorder starts whatever is there, and spools. At any other it must find the label, so a typing mistake still fails at once.
- A driver only lists, reads, creates and removes. One layer above it reads the label before each change and after each listing, and asks twice before it believes that nothing is there.
- A pack is stored only once a listing, with the right label after it, shows it as the newest.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The ID only on recorders' disks | Recorders with new disks, after a cold start, would label a mount point |
| A file on each ledger node | Two recorders that start at once with different stores could each win a node, for good |
| `os.Root` for each use of a folder, and a label read after S3's empty listings | Two mechanisms. An empty bucket of the same name would take a pack that follows a fresh tip |
| A listing only after a slow write | A withdrawal and a deletion can free the next pack's name within the 20 s for which a tip is trusted |
| A tip that never goes back | A store that is restored from its backup does go back, and its channels would stop for good |
| **The same checks above every driver** | Taken |

## What it costs

These are counts of requests.

| | Before | Now |
|---|---|---|
| A pack | 1 write | 1 write, 1 listing, 2 reads of the label |
| A head | 1 listing, 2 reads | 1 more read |
| A segment | 1 read | The same |

A store that fails some requests at random fails more turns. Two swaps of the store within one check could still deceive it.

## How it is tested

`go test ./internal/recorder -run EachListedPosition -seeds 30` swaps stores, fails and delays their answers, kills recorders, and changes settings and deletes on air. Recordings and tombstones must share out every listed position, with none lost.
With an adapter for the old store, the last release's recorder failed 30 of 30 seeds: 14 had packs that could not be read back, 9 brought deleted video back, 4 went past a change of tracks, 2 had gaps for listed video, and 1 never ended a recording.

## Wrong guesses

- That a label read after each request is enough. If the mount returns between an empty listing and that read, the listing is believed. Hence the second asking.
- That the probe for conditional writes could go on rewriting the label. Had the mount gone just then, it would have labelled the mount point with the right ID. It has a key of its own.
