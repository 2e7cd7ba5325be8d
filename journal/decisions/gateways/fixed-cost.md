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
| Offers, and disputes of up to 64 KiB, go by the call link | Up to 500 fewer handshakes when cheats turn, by reading. Timed only with the last change, below |

`ListRecorders`, `ReadCell` and `Report` were not folded into `Sync`. Each is half a call a second from a gateway, and about 1% of that ledger.

## All of `many-gateways`

Six runs on 32 cores, each with a new seed. The last three have the table's last two changes, and also [the ledger's cut-off](../ledger/cut-off.md) and half an hour of other work.
Those three also sent [small deposits of evidence](fixed-cost-deposits.patch) by the call link, which spares five handshakes for each deposit. **That is not kept, so no run is of exactly this code.**
`TestADepositGoesOnUntilMostNodesHaveTheEvidence` hangs with it, because its stand-ins for nodes speak only HTTP, and there was no time to replace that test and have it read.

| Build | Stolen | Incomplete of 45,000 | p50; p99, ms | p99 in the 5 s after the cheats turn | Failed requests of viewers | Audit |
|---|---|---|---|---|---|---|
| `a6f60e85` | 0.3% | 330 | 205; 8,110 | Incomplete | 11,662 | Clean |
| | 0.7% | 0 | 124; 2,190 | 3,910 | 769 | Clean |
| | 0.5% | 82 | 140; 3,360 | Incomplete | 758 | Clean |
| The last | 4.7%, and `perf` on the ledger | **31,088**, of which 21,496 refused | Incomplete | Incomplete | 130,260 | **P3, twice** |
| | 0.3% | 0 | 81; 1,920 | 557 | 246 | Clean |
| | 0.2% | 0 | 93; 1,250 | 600 | 344 | Clean |

**It is whole on a quiet host, and has no slack.** The ledger uses 97 to 99% of its core. The waits of seconds that are left come mostly in the first 10 s, when broadcasts are new. The scenario's limit on the wait is still missed.

**The run that lost CPU never recovered,** though channels were refused. 25 s after the cheats turned, its ledger spent 4% of its time applying playlist commands. Call links took 22%, disputes and evidence 12%, the history and viewers' counts 11%, and HTTP/2 10%. Refusing a channel removes none of those.

**Its breaks of P3 are not traced,** since the record was not kept. In the one that was printed, a wrong output was in a playlist by 26.6 s, and a referee got a dispute of it from the listing gateway at 28.5 s.
The audit found no late result to explain a dispute after the listing. Either the gateway listed what it had already disputed, or it had a cause that the audit does not know.

**Viewers' requests that fail here** are, in the six commonest kinds of each whole run, playlist reads that the reader gave up on after 2 s or more, nearly all in the seconds in which listings were that late. None failed in six runs of the 400 channels, where the ledger has room.
The ten that [once failed in a calm `half-kestrel`](../measurements/cost-of-version-8.md) were not traced.
