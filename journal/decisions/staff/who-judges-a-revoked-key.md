# Who judges a revoked key

## The problem

Each port judged a key by its node's own copy. A tester [made money](../../bugs/staff/revoked-admin-makes-money.md) through a node that had just restarted, and [read private video](../../bugs/staff/old-disk-gives-video-to-a-revoked-key.md) from one on an old disk.
The comment on that check said that changes go through the leader, "which is never behind". The node was behind when it checked, and led when it acted.

## Options

| Option | Why not |
|---|---|
| Refuse calls until the node serves | A node serves once it knows a leader. A follower that was paused does too |
| Send every call to the leader | Evidence and disputes are on each node's own disk, and recordings are with recorders |
| Ask the leader at each call | Referees and nodes list disputes four times a second at every node, and each file of a recording would cost the leader a round |
| **Ask the leader for a list that is good for a second, and have a revocation wait that second** | Chosen |

All were weighed by reading.

## The design

The interceptor judges every call after any wait, in one of four ways. A new method gets the first unless it is listed, so it cannot be forgotten.

| Way | Calls |
|---|---|
| A read index, and from version 7 again where the command is applied | All that only the leader answers |
| The method's own read index or command | Gateways' four busy calls, which gain no round, and the list itself |
| The leader's list, or else 503 | Evidence, disputes, polls, redemptions, reports to playlists, and every call of a recorder |
| The leader's list if it comes in 250 ms, or else the node's own copy | `GetNode`, `ListRecorders`, `Follow`, `ListDisputes` |

## What stays

The last four must answer in an outage. `tombola status` explains one by the first two, recorders must go on hearing of what is listed, and a node that starts takes a peer that refuses its list for one that is down. They give names, hashes and receipts, and no video, money or secret.

A gateway's link port goes by the gateway's copy, and a revocation [waits for that](../viewers/changes-wait-for-gateways.md). A gateway that cannot reach the money group hears of it from another, and one that hears nobody [refuses](../../bugs/staff/waking-gateway-gives-video-to-a-revoked-key.md).

While the leader is of the last release it has no list, and each node goes by its own copy.
