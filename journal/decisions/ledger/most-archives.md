# A change is confirmed once most archives have it

## The problem

Staff were answered once the leader's archive had their change. Followers synced theirs within 250 ms, if their disks worked. So a change, and the unlock of a withdrawal, could rest on one archive for as long as the others were full or hung. A restore follows the loss of most machines, and the leader's is as likely to be among them as any.

And by default the archive is in the node's own folder, where the loss that it must cover takes it too. There was only an alert.

## The decision

The leader asks each member to return once its archive can restore the entry, and answers when most have. Its own is one vote like any other. Each round it does the same, so that a withdrawal unlocks only once most archives have its request.
Nothing that was confirmed is then lost with all ledger disks and any minority of the archives. Gateways still wait for no archive.

The systemd unit sets `TOMBOLA_REQUIRE_ARCHIVE_DISK`, and a node under it refuses to start with both folders on one disk.

## Numbers

Three nodes in one process on three cores, fundings by one admin, three runs of each in turn:

| | Leader's archive | Most archives |
|---|---|---|
| One at a time, median | 3.7 to 4.2 ms | 25.0 to 25.1 ms |
| One at a time, p99 | 5.5 to 6.4 ms | 52 to 76 ms |
| 64 at a time | 4,800 to 5,400 a second | 1,390 to 1,560 a second |

I take the 21 ms to be a follower's wait for the next message that tells it of the commit, and did not trace it. No listing waits for it, and an owner may make only two changes a second, so I left it.

## Options

| Option | Judgement |
|---|---|
| One call to each peer for each change | Rejected. The client's own comment says that Go's HTTP/2 deadlocks when more requests wait than it has streams, and a hung peer would collect them. Each peer has one request at a time, for the newest entry that anybody waits for: 1,000 callers made 5 requests |
| Report the archived count in Raft's heartbeats | Not built. It saves no time, since the follower still has to hear of the commit, and Raft would learn of archives |
| Await every archive | Rejected. One dead node would stop all changes |
| Refuse a shared disk by default | Rejected. Every trial on one machine, and every script that follows the last release's manual, would stop |
| A key in the config for that | Rejected. The last release refuses unknown keys, and unknown `TOMBOLA_LEDGER_*` variables, so going back would fail. The unit's variable is in no section |

## Cost

With three nodes, one dead and another's archive full, changes are made but get errors, where the third node's archive used to be enough. Before `finalize` only the leader's is awaited, since the last release cannot be asked.
`restore` still warns of each missing archive, since that may have gateways' last second.
