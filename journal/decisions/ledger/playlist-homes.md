# Viewers read playlists through four homes of each group

This replaces the fan-out of [playlist reads](playlist-reads.md). Their proof of being current stays.

## The problem

Any read subscribed its gateway to the channel for 10 s. With 150 gateways and viewers who ask any of them, that made 46 subscriptions a channel.
The leader sent 1,206 Mbit/s against 69, commits took 68 ms against 5, and 71% of segments were incomplete. Every gateway also sent its own read index requests.

## The design

Four gateways of each group, chosen by rendezvous hashing among those of one site, read from the leader as before. Any other sends one of them a *fetch*:
the channel, what it has, and the position that it waits for. The home answers with a read of its own. A fetch is sent after the reads that it answers began, so no read shows less than an earlier one.

- **Nothing is pushed between gateways.** Most subscriptions were for one read. A fetch costs two messages for a read, where a subscription cost one for every change in 10 s.
- **A read never joins a fetch that has left,** since its answer may have been made already. It joins the next, which leaves after 100 ms, then 200, and so on. A thousand viewers who come over 2 s make at most six fetches.
- **A home that owes an answer sends a sign of life** about every 100 ms. After 250 ms without one, its fetches go to the next home, and after two homes to the leader.
- **Slowness is not silence.** If a slow answer sent readers to the leader, an overloaded ledger would get its fan-out back at the worst moment. So a home is left only when it is silent, or lacks a leader that its guest has.
- **A gateway's own segments** never go through a home.

## Options

One run each of 300 channels with eight reads a segment at random gateways, on four cores of a busy machine, for 32 s. Counts are exact, and cores vary by 15% between runs.

| Gateways | Design | Changes that the leader sent | Read index requests | Ledger's cores | Gateways' cores | Wait at p50, p99, ms |
|---|---|---|---|---|---|---|
| 30 | Every gateway subscribes | 76,212 | 27,216 | 0.58 | 1.89 | 41, 109 |
| 30 | Each channel has one home, among all gateways | 6,241 | 27,214 | 0.52 | 2.23 | 53, 270 |
| 30 | Two homes for each group | 7,942 | 23,433 | 0.53 | 2.05 | 40, 102 |
| 30 | **Four homes for each group** | 12,713 | 25,319 | 0.49 | 1.86 | 38, 111 |
| 10 | **Every gateway subscribes** | 33,545 | 23,780 | 0.52 | 1.15 | 34, 63 |
| 10 | Four homes for each group | 14,664 | 23,430 | 0.59 | 1.43 | 36, 60 |

- *One home for each channel* sends the fewest changes, but every gateway is still a reader of the leader, so read index requests do not share. And all pairs of gateways need links and signs of life: 10,000 with 100 gateways, against 1,600.
  With a few homes, each has one request out for a group, so their number is bounded by the leader's rounds. This load is too light to reach that bound.
- *Two homes* would each carry half of a group's reads, and one of them all while the other is down.
- *At ten gateways homes gain the ledger nothing,* and cost the gateways. So a site of up to ten has none. The leader's work is then at most that for ten gateways of each site.
- *Followers serve subscriptions.* Not built. It moves the work, and the ledger's total still grows with the gateways. A read would also need the leader's index first.
- *A plain read does not subscribe.* Not built. Blocking reloads are most of real traffic, and each would still be the leader's work.
- *Every gateway gets every change, through a tree.* Not built. It has no work for a read at all, but at 60,000 channels each gateway would take 100 Mbit/s and keep 600 MB.

With 12 real gateways, a reader's longest wait was 212, 217 and 257 ms when its home was frozen, 12 ms when that was killed, and 8 ms when calm.
One run of `scenarios/homes-lost.yaml` had no stall and a clean audit.

`playlist-homes.patch` has the variants of the table, behind environment variables.

## Wrong guesses

- That the bytes were the leader's cost. On one machine a profile shows packets, and those follow the gateways that ask in a round.
- That the leader should tell gateways which homes are silent, to save the signs of life. With few homes they are cheap, and they also find a cut between two gateways.

## Limits

- A home that is cut off from the ledger says so after 500 ms, so its guests wait up to 850 ms once. One that hears nothing but can still send costs up to 400 ms.
- A home carries a quarter of its group's relayed reads. Admission counts that CPU, so it takes fewer channels.
- With six parts a segment, ten gateways that all subscribe get 70 pushes a segment. `fewGateways` may then have to fall.
