# Links, CPU budgets and sweeps in the lab

**The problem.** The worst faults of the last release showed only on several hosts, by hand: voided tickets when bandwidth
was short, bans that came late when referees were cut from the ledger, and a collapse just past capacity. On one machine the
lab could cut a node from everyone or from no one, had no bandwidth, and delayed only a worker's replies.

All runs below shared one 32-core AMD EPYC machine with other work, at a load average of 18 to 59. They show that the lab
works. They are not the product's figures.

## Who sent this packet?

Every node already runs in a group of its own, which marks the connections that it opens, and its ports name those that it
accepts. With the connection's direction, that gives both ends of any packet. A partial or one-way cut is then at most four rules.

A namespace and an address for each node would need no marks. It was not built: 800 namespaces need routes, and nodes give
profiles only to their own machine. The price is that all workers still reach a gateway from one address.

## Bandwidth and delay

The kernel here has `tbf`, `htb`, `tun` and netfilter queues, but no `netem` and no `nft_queue`.

| Option | Outcome |
|---|---|
| A TCP proxy | Not built. It acknowledges bytes that it has not delivered, which hides the very faults to be tested. |
| `htb` for bandwidth, and something else for delay | Not built. Two mechanisms, and one lock for the whole loopback. |
| `tun` devices and a switch in user space | Not built. It copies every byte twice. |
| A netfilter queue, through `go-nfqueue`, with one reader and one timer | 80,000 packets a second in a test of 400 echoing connections. In `uneven-far-workers` it held 85% of 800,000 packets over 5 ms too long, and 88% of segments were incomplete. |
| **Eight queues, each read every 0.5 ms by a thread of high priority, with verdicts in batches** | 136,000 in that test, on one of the queues. In the scenario, 0.05% were late and no segment was incomplete. |

The kernel keeps the packet, and the lab sees 24 bytes of it. One model gives both the bandwidth and the delay: the sender's
uplink, the distance, and the receiver's downlink. Only `iptables` can fill a queue here, so the lab now needs that too.

| Asked | Measured |
|---|---|
| 40, 35 and 75 ms one way | 40.0 to 40.2, 35.0 to 35.1, and 75.1 to 75.2 at best of eight, in each direction |
| 20 Mbit/s up and 40 down, over two connections | 19.6 and 39.3 of payload, with both senders blocked |
| 2 ms and no limit | 10.7 Gbit/s on one connection, and 16.4 on 16 |
| 800 workers, each 20 to 150 ms away with 100 Mbit/s up, and 1,000 channels | 0.24% of 594,000 packets late |
| Ledger nodes in three sites 70 ms apart | The median wait is 266 ms over the floor. On real hosts, the sites had added 274 |

### What went wrong

- **The first test of speed misled.** The library did 80,000 packets a second alone, and fell behind at about half of that in a run.
  Releasing a packet runs the receiver's TCP and wakes its process, all on the releasing thread. The count of late packets showed it, so it is in every report.
- **Healing a cut lost every packet in flight.** Each cut had a chain of its own, and the kernel empties its queues when a chain leaves a
  hook. Cuts now share one chain that stays.
- **Queues were chosen by who opened the connection,** so the whole audience had one. Below the knee that was fine. Above it, hundreds of slow
  connections send small packets, and 80% were late. The sweep still drew a believable cliff, but with 0.2 copies of each source where there
  are really 3. Queues are now chosen by ports, which left 2.8% late, and a packet size of 9,000 left 0.07%. A sweep marks any point above 5%.
- The loopback's own 64 kB packets would give TCP a first window of 640 kB, so shaped runs use 1,500 bytes unless they say otherwise.

`round_trip_ms` of a group of workers used to need no root, and worked on several hosts. There the old delay of replies stays, with a warning.
A user namespace would need no root, but has only one group to give out.

## CPU budgets

Nodes are pinned, and the lab moves to the other cores. A cgroup quota was not tried. It allows half a core, but needs root, and stops a
process for the rest of each 100 ms, which a busy machine does not do. Pinning does not keep other people's work off those cores.

## Sweeps

Each point is a process of its own, with a time limit. Steps of 1.44 are halved twice to 1.095, so the knee takes four runs if the first guess is near.
Whole segments a second are given as a share of the knee's.

| Scenario | Knee, channels | 1.2 × | 1.5 × | 2 × | 3 × | Took | Also |
|---|---|---|---|---|---|---|---|
| `sweep-gateway-cpu` | 2,739 | 102% | 50% | 67% | 29% | 4:41 | `pay_ratio` up to 2.5, and up to 1,850 findings of P10 |
| `sweep-worker-cpu` | 210 | 78% | 32% | 0 | 0 | 3:41 | The slots carry 213 |
| `sweep-worker-ffmpeg` | 3 | 71% | 129% | 29% | 0 | 2:25 | Others were using its cores. 8 to 19 copies of a source past the knee |
| `sweep-bandwidth` | 142 | 0 | 1% | 0 | 0 | 3:57 | 1.33 copies at the knee and 4.03 past it. Two findings of P8, at 3 × |

- The gateway's cliff is gentler than the one first measured by hand, which had 39% at 1.2 times and 6% at twice. Then the lab's clients all
  dialled from one address, and spent half of their CPU searching for ports. Now each connection has an address of its own, and the lab sent
  segments at most 22 ms late at p99. The product had changed too, so the two causes are not told apart.
- A run of 14 s catches shedding while it starts. At 1.5 times, its three windows had 162, 659 and 1,352 whole segments a second. So each point keeps its windows.
- The first bandwidth sweep had links of 500 Mbit/s, and a knee near 22 channels, with the links under half full. Each source was sent twice even
  below the knee. With 2 Gbit/s the knee is 71 channels for each gateway, with 1.3 copies, as on real hosts.
