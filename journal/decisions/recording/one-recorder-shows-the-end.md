# One recorder at a time says where a live recording ends

Replaced in part by [a lease from most nodes](lease-from-most-nodes.md).

## The problem

A live recording's playlist has the stored entries, and then those that its recorder holds in memory. A backup fetches nothing for 15 s, so its playlist was up to five segments shorter than the owner's. HLS forbids a playlist to shrink.
Each gateway remembered the longest that it had passed on, and refused a shorter one. A viewer who moved to another gateway when the owner died still saw it shrink.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each answer waits for a feed that was asked for after the request came | It is exact, but every playlist waits up to 500 ms. That passes the gateway's 400 ms hedge, and fills a recorder's 64 places for viewers |
| Every recorder shows what was listed over 2 s ago | Two recorders cross that line at slightly different moments, so the fault only gets rarer |
| A stand-in reads its head, and waits until the owner must have heard of as much | It also holds places for viewers, and just when a recorder has failed |
| **Only the owner answers, under a lease** | Taken. No request waits in calm |

## The decision

A feed that names a recorder as owner is a lease of 2 s, from when it was asked for. The ledger calls a recorder absent after 3 s, so a backup that is promoted need not wait. A recorder that arrives or returns waits 2 s, since its stand-in may not have heard of that yet. The feed says for how long it has been present.
At first the recorder judged that by a break in its own feeds. Every stop of the ledger then cost 2 s more, and some requests passed the gateway's 6 s. These are the longest requests with five encoders on `tombola dev`, in one run each. No playlist shrank.

| Fault | By its own feeds | By the ledger's word |
|---|---|---|
| A recorder restarts at once | 3.1 s | 0.9 s |
| One is paused for 3.5 s | 3.4 s | 3.4 s |
| One ledger node is paused for 8 s | 0.1 s | 0.1 s |
| The ledger has no quorum for 3 s; for 6 s | 4.5 s; 503 | 2.6 s; 5.5 s |
| Both recorders are paused for 3 s; for 5 s | 503; 503 | 5.4 s; 503 |

The first feed of a lease gives a mark: all that was listed by then may have been shown. The owner refuses until its playlist reaches the mark, and each answer raises it.

The first idea was to require every listed segment in every answer. One segment that cannot be fetched would then have refused all viewers for 35 s. With the mark, the playlist only stops growing.

Gateways now keep nothing about recordings. Their memory of lengths is gone, and so is that of each channel's live recording, which its recorders know without the store.

## What it costs

- A gateway that reaches the ledger but not the owner cannot give that live playlist, and [holds the request](hold-through-outages.md). Before, it gave the backup's short one. Segments and finished recordings still come from any recorder.
- The lease rests on one ledger node's view. If the network is split so that two recorders take their feeds from different nodes, and each node hears only its own, both are owners. Their playlists then differ by at most a lease.

## How it is tested

`TestALiveRecordingIsNoShorterAtAnotherGateway` asks every recorder each 70 ms, through eight faults, with the store up and down. No answer may be shorter than an earlier one, nor come over 4 s after it. The seeded stories have the same watcher.
Each of the lease's four conditions was removed in turn. Two of those builds passed the first six faults, so the two that cut a recorder off from the ledger were added.

At that test's own timing the longest wait is 2.8 s. With the fault at 25 random moments it was up to 3.4 s, and for a stall of 2.8 s up to 4.9 s, in 6 of 50 runs.
Such a stall can make a silence of just over 3 s. The owner then counts as having been absent, and waits 2 s for a stand-in that was never told. That is left as it is: another node may have told one, and a gateway waits 6 s.
