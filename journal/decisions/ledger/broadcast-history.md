# The history of broadcasts

Each node of the money group keeps 30 days of broadcasts in a file of its own, from records that merge in any order.

## The problem

Ten minutes after an encoder crashed, its channel showed only `idle`. At 6,000 channels and three broadcasts a day, 30 days are 540,000 records, which must not be in every snapshot.
Nobody knows all of a record. The playlist group knows the start, the end and the gaps, even when a gateway dies. Only gateways know the encoder's format and the viewers.

## Where it lives

| | Why not |
|---|---|
| In the playlist group's state | It would be in memory and in every snapshot |
| In the recorders' store | A network need not have recorders |
| On the nodes that host the channel's playlist | A channel can move to another cell, and a cell can be lost |
| Built from the webhook's events | Groups make those only if a webhook is set, and one that refuses them would hold the history up |
| **On the money group's nodes, outside its log** | Chosen |

Every replica of a playlist group watches its own machine, and sends what it sees to every such node. It does so again when it replays its log.
A record's parts each have a rule that ignores order and repeats: the later state, the union of gaps, the higher peak. So there is no cursor to keep, and no leader to agree on.
A node still takes and gives records only once a leader has told it which keys are revoked. At first it went by its own list in an outage, which let a revoked key read and write the history. Senders now hold their records until the outage ends.
A node copies its peers' records when it starts, and after it has been away. [Its archive has a copy](../../bugs/restores/restore-loses-the-history-of-broadcasts.md).

## The file

Pebble is here already, but it stops the process when its disk is full, and the history must never stop a ledger node. bbolt returns an error, and runs no goroutines.
It does panic at a damaged page, so each transaction recovers, sets the file aside and has it copied again.

At first news waited in memory for up to 5 s, to spare the log's disk. [A crash then lost it](../../bugs/ledger/history-acknowledged-from-memory.md), so a node now writes it before it answers. A repeat adds nothing, and so costs no sync.

## A wrong first idea

I first had the reader close a broadcast as `lost` if its channel was idle and its record still open. But a channel is idle up to a second before the record of its end comes, so a broadcast that had just finished would have been shown as lost.
A record is now closed so only when a later broadcast exists, or after 45 minutes without news.
