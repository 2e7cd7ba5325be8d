# What a gateway costs by existing

## The problem

The same 400 small channels took 2 cores on 10 gateways, and 9 to 11 on 100. The target was at most 2.5 times. **It is missed: the ratio is now 3.2.**
And `many-gateways`, whose five ledger nodes share one core, left 99% of its segments incomplete.

The load here is `many-gateways` with 400 channels of 60 accounts, 200 honest workers, and no limit on the ledger's cores.

## Counts, before any change

| Each second, for one gateway | 50 gateways, idle | 50, with 8 channels each | 100, with 4 each |
|---|---|---|---|
| CPU, ms | 44 | 87 | 88 |
| Times that a thread was scheduled | 570 | 1,130 | 1,030 |
| Reads; writes | 530; 250 | 1,360; 550 | 1,110; 500 |
| Calls of the ledger | 5 | 8 | 6 |
| Open files, in all | 330 | 480 | 520 |

The idle gateway also made 900 `getsockopt` calls a second. With 100 gateways the ledger answered, each second, 411 `Sync`, 183 `MergeBroadcasts`, 166 `ReportAudience`, 163 `Lodge`, 160 `ListDisputes`, 95 `Poll`, 88 `ReadCell`, 49 `ListRecorders` and 48 `Report`.
Webhooks were not set, so the reads of payouts were not counted.

## The gateway

| Change | Gain by itself |
|---|---|
| [Twelve neighbours](neighbours.md), and a list of gateways that is sorted only when it changes | 100 gateways on 12 cores: 8.8 to 6.0 cores, and the median wait from 1,460 ms to 42, since those cores had been full. One run each |
| The scheduler ticks every 25 ms, and not 10, while no segment has ended, has parts or waits for a worker | Its share of the profile fell from 5.8 to 3.9%. With the timer of slowness, which went onto the grid of 50 ms at the same time, threads were scheduled 930 times a second and not 1,100. The cores were lost in the host's noise |
| [Idle workers are pinged together](fixed-cost-pings-together.patch) | None: 62.0 and 62.4 ms a second without it, and 60.5 and 63.3 with it, side by side. Not kept |

Three runs of `a6f60e85` on 32 quiet cores, with at most 0.1% stolen. All were whole, with a p99.9 under 84 ms and no failed request.

| Gateways | Cores |
|---|---|
| 10 | 2.00; 2.00; 2.03 |
| 100 | 6.74; 6.25; 6.47 |

### What stands in the way

A gateway with four channels takes 62 to 67 ms a second among 20, 40 or 100 gateways, though the first two ran on a crowded machine. So its cost no longer grows with their number. But 2.5 times needs 50.

| Share of a gateway's CPU, among 100 | % |
|---|---|
| Go's scheduler and monitor, as threads sleep and wake | 26 |
| Links to workers, and the scheduler | 11 |
| The store's pings, copies and fetches | 11 |
| Viewers' and senders' requests, and the pipeline | 11 |
| Playlist relays | 9 |
| Readings of `/proc` and `TCP_INFO` | 7 |
| The playlist link | 5 |

About 380 messages a second reach such a gateway, and most wake it. A third are from workers, since each gateway draws up to 32 of them, however few its channels. Among ten gateways, 40 channels share each waking and each heartbeat.
Left untried: [raw socket calls](socket-calls.md), which do not wake the monitor, and fewer signs of life from relays. Each would gain a few percent of a gateway that is 94% idle.

## The ledger

A profile of `many-gateways` with 1,000 channels, after [a slow group was no longer taken for dead](../ledger/slow-is-not-dead.md), had a sixth of the ledger's CPU in viewers' counts and the history of broadcasts.

| Change | Gain by itself |
|---|---|
| Those reports and `ListRecorders` go by the call link, and not by HTTP/2 | HTTP/2's own share fell from 10 to 5%. What is left is workers' polls |
| Gateways' news of broadcasts share four writes a second at each node | From 4.5 to 3.6%. The commits were less of it than the merging of records |
| A gateway sends a broadcast's first and last formats, and not ten | Not timed by itself |
| Claims, offers and evidence of up to 64 KiB go by the call link | Up to 500 fewer handshakes when cheats turn, by reading. Not timed by itself |

`ListRecorders`, `ReadCell` and `Report` were not folded into `Sync`. Each is half a call a second from a gateway, and about 1% of that ledger.
