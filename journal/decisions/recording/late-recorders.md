# Segments wait five minutes for recorders that are late

## The problem

A pause may cost time, but no data. Yet 32 s without recorders lost video, because gateways and playlists forgot it on a timer.

## The decision

Each recorder tells the ledger the age of the oldest listing that it has yet to hear of or to fetch. With no recorder present, that age is five minutes.
Ledger nodes keep a recorded channel's forgotten entries up to that age, outside the replicated state, and put them in feeds. Gateways keep its expired bytes as long, in the room that live segments and viewers leave. Only recorders can fetch those.
A recorder waits as long for a holder that it cannot reach.

In calm the age is about 20 s, so nothing is kept that was not before. It stays so while only the store is down.

## Options

Only the last was built. The figures are arithmetic.

| Option | Why not |
|---|---|
| Always keep five minutes | 60 channels of 6 Mbit/s would fill 27 GB of gateways' memory in calm |
| A longer afterlife in the playlist | Gateways and snapshots would carry it too, and a leap would still forget it |
| Keep a segment until a recorder has fetched it | The second holder never sees that fetch, and the recorder may die with it in memory |
| Trim by each channel's progress | The money group's leader is not told it, and may give the first feed after a pause |
| Trim by the age of what is not stored | In an outage of the store, 6,000 channels would take 450 MB on each ledger node for segments that are already on two disks |
| **One age, of what is not fetched** | Taken |

## What it costs

- Those 450 MB, while no recorder runs. Gateways then fill their memory for segments.
- A gateway with recorded channels asks the ledger once a second.
- If both of a segment's holders die and stay dead, its recording stands for five minutes before the gap, where it stood for about 30 s.
- A gateway or ledger node that restarts meanwhile loses what it kept, and a drain does not hand that on.

## Wrong guesses

That any recorder which is present can be believed. In the simulation, a call that was written before a pause arrived after it, said that all was fetched, and four minutes were dropped. A recorder now counts once it has been back for 5 s.
