# A cell on nodes of its own

**Not built into the product.** [The patch](cell-on-its-own-nodes.patch) runs, and lacks what is listed under "What is left".

## The problem

[The cell](cells.md) outlasts the money group, but in today's network both run in the same three processes. It rides out a money group
that has no leader, or does not answer. It cannot ride out a crash in the money code, or the loss of those machines.

## The prototype

It takes 290 lines. Apply it to `394dddbd`, and run `make generate`. `network.json` gains `cell`, a list of addresses, and a ledger node with `cell: true` joins that cluster.

The work looked like turning some thirty reads of the money machine into calls. Most need not be. **Group 0 of the cell's cluster is a mirror of the catalog:**
channels, gateways, engines, revoked keys, and of each account only its name, suspension and two counts. It has no balance, book, seed or worker.
Its leader fetches changes every 50 ms and commits them. The mirror fires the same hooks as the money machine, so ends, access and recording orders,
the recorders' feed and `StopChannel` work unchanged, and a cell node can restart in an outage.

Only three things go the other way, each as one call: `AwaitControls`, `DescribeChannels` and `ListAccused`.
Disputes, recorders and playlist links move to the cell's nodes by their address list alone. Gateways then read the cell four times a second, for disputes.

`TestACellOnItsOwnNodesOutlastsEveryMoneyNode` kills all three money nodes for two minutes. Meanwhile a broadcast starts, a worker is banned,
a channel is suspended, a gateway dies, and the cell's leader is killed and restarts.

It passed three runs of three, on three cores. A publisher's 319 or 320 segments were all listed whole, an RTMP encoder lost no frame, a recording lost no segment,
and the money group had the conviction and the suspension once it was back. The test has no audit, so it says nothing of the payments.
One run before those failed: the mirror had no gateways, so recorders had nowhere to fetch from.

## What is left

In order. The first three decide whether it is safe.

1. **Restore both clusters together.** A restored ledger is paused and restarts every gateway anyway, so restoring only the money group would gain nothing.
   In `restore.replayArchives`, replay the money nodes' archives and the cell's as two sets. Take group 0 from the first, and the playlists and `cell.Machine` from the second,
   then run `finish` as now. `ledger create --from-backup` on a cell node takes groups 1 and up, and an empty mirror.
   The cell can then be ahead of the money group. `ResetAccess` covers access versions, but a count of ends that is ahead would swallow later ends: raise the catalog's to the playlist's.
   A cell that meets another life without that restore must refuse to serve. `ledger backup` needs a file from each cluster.
2. **Take the network's key off the cell.** The prototype still has it, for two uses. Standby books need a key that workers accept, and so a new name for the worker's protocol.
   The archive needs a key of its own, derived from the network's. Give cell nodes a role of their own too: today they could call all that a ledger node can.
3. **The money group's date.** Gateways outvote a wrong clock on their playlist links, which money nodes no longer have. Send that verdict in `Sync`.
4. **The rest of the mirror:** the log of deleted recordings, the recordings' store, names to forget, earlier restores' epochs, and the active version.
   Without the first, a deletion would not reach recorders. It also ignores that a Sync can omit forgotten channels, and its snapshots are untested.
   Make it a type of its own, behind the small interface that those readers need. Reusing `money.Machine` was only the quickest way.
5. **Route `PostCue`** to the cell, as `WithdrawOutput` is, and refuse the money group's API on a cell node. Money nodes should have no playlist groups.
6. **Members, versions and status.** `ledger create`, `add` and `remove` for the cell; `network.json` reread for `cell`; `finalize` waits for the cell's nodes, and for
   the referees and recorders that only those see; `status`, the console and the alerts; `tombola dev --cells`, and the lab's roles.
7. **A retired worker's bond** is safe while the cell is silent, since everybody then counts as accused. But `ListAccused` delays each draw by up to 200 ms, so fetch it beside the rounds.

The patch places every channel in the one cell, from the network's founding. Moving a running network's channels there needs a `cell` for each channel,
and gateways that hold playlist links to two clusters. That is the same work as for several cells. Choose the shape of `cell` in `network.json` for that before it is released.
