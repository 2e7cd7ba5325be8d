# One admission controller

Replaced in part by [admission-yes-or-no](admission-yes-or-no.md) and [trimming](../scheduling/trimming.md).

## The problem

Past capacity the network [listed almost nothing](../measurements/baseline-whole-segments.md#sweeps). A valve watched the gateway's lag, the scheduler its own backlog, and the store
its own fill. Each refused single segments, so every channel lost some, and nothing watched the link. On streaming's first build, 320 channels on
workers that carry 190 gave 38 whole segments a second, or 40% of what the workers could make. They waited 2 s for a worker, and most lost their top rendition.

## The design

A channel costs something of four resources, and has a seat with a level. Estimates decide who is admitted, and only queueing delay puts anyone down.
[The manual](../../../docs/reference/capacity.md) has the rules. These choices were reasoned through, and not measured against their rivals:

- **New channels are refused outright, and established ones lose their tops together.** One order for both fails one target or the other. Taking the newest
  all the way down costs whole segments when operators are lost. Taking every top first would let an admitted excess hurt the channels that were there before.
- **A broadcast that moves is not judged like one that starts.** A frozen gateway holds its credit for 4 s, just when its channels need it elsewhere.
- **Small demands are never blamed for the CPU or the link.** Otherwise a busy machine would refuse a test's three channels.
- **Only the admin raises a priority above 0.** Any owner could otherwise push other accounts off the air.
- **The budget and the store's reservations stay.** They count bytes before they are allocated, which bounds a client that has not been admitted, or lies. The rules that
  chose between channels are gone from the store. So does the governor's fitting of `GOMAXPROCS`, which [saves CPU](../gateways/gateway-cpu.md) and refuses nothing.

## The controllers that lost

All ran on three to six cores of an AMD EPYC whose other cores were overloaded, once each unless a row has several figures. Read a difference under a fifth as noise.

### Gateway CPU

Two gateways shared one core, on which 900 to 1,000 channels stayed whole. A run lasted 14 to 30 s.

| Controller | Offered | Whole, in channels | What went wrong |
|---|---|---|---|
| Admit up to a nominal cost, and cut a tenth while late | 1,500 | 680; 500 | Each cut made the lag worse, down to the floor of 120 a gateway |
| The same, with readers held to a share of CPU time | 1,500 | 1,010, with 89 gaps | The share of probes that waited read 0.48 on a full core, so the limit swung between 440 and 740 |
| Busy is CPU used over CPU that could be had; demand may always grow a fifth in 0.75 s | 2,500 | 750; 840 | It overshot by two fifths, and then halved |
| Only 4% while calm, and a first cut of at most 30% | 2,700; 1,150 | 780; 950, with 206 gaps | It crept up to a full core, where any noise tipped it over |
| Stop at 90%, and grow 2% while calm | 850 | 540 | Another program filled the idle time. It refused a third of the load at a lag of 0 |
| **Stop at 90%, but grow by up to 40% as the usual lag nears 0** | | Below | |

**A channel that is put off the air costs more than it did on air.** Its four observers time out and dial again. In a profile after a cut, 60% of the CPU went on connections
and requests, and 13% on segments. So the first admission matters more than any cut, and a cut for an excess is shallow.

A gateway that lost half of its CPU to busy loops for 14 s, with 1,000 channels:

| | Gaps | `pay_ratio` |
|---|---|---|
| Time counted in readings | 7,800; 9,762 | 1.8; 2.3 |
| **Time by the clock, and readings that do not wait for the scheduler's lock** | 771; 385 | 1.24; 1.14 |

The starved process took a reading every 2 s, and counted each as 250 ms, so its patience never ran out. I had counted readings so that a pause would count as one.
The first figure of each pair also held new blocking reloads in a stack, so that they could not fill the kernel's queue ahead of publishers. That showed no gain, and was dropped.

### The link

Two gateways, with sources of 1.5 MB. At 1 Gbit/s about 80 channels fit, and at 500 Mbit/s about 45.

| Controller | Mbit/s | Offered | Whole, in channels | What went wrong |
|---|---|---|---|---|
| The median time of copies that ended | 1,000 | 130 | 68 | It swung between 12 and 42 a gateway |
| The same, with a slower probe | 1,000 | 170 | 3, and `pay_ratio` 24 | No segment got as far as its copy, so the link looked calm |
| Copies in flight, and late sources, count too | 500 | 100 | 23 | It cut to the floor, and took 20 s to grow back |
| The fastest copy sets an estimate; a delay is harmful from 400 ms | 500 | 100 | 28 | A standing delay of 850 ms cost nothing, and was cut for again and again |
| From 900 ms | 500 | 100; 34 | 36; 29 | It refused channels at two thirds of capacity |
| A bolder estimate, and a first cut of 17% | 500 | 96; 120 | 16; 7 | The backlog grew for 4 s more |
| A first cut of up to half | 500 | 96; 120 | 27; 19 | Publishers left their slow gateway for a full one, and lost their seats |
| Publishers keep to the gateway that admitted them | 500 | 96; 120 | 0; 1 | That gateway let them go after 2.5 s, and they sent each segment again. 16 channels kept the link full |
| **It does not let them go while its link is full** | 500 | 96; 120 | 30; 25 | |

A copy's time hardly rises until the link is full: by 10 ms at 45% of capacity, and by 30 ms at 85%. So it is a poor guide to the room that is left.
Under BBR the one connection that carries all copies gets the share of one among dozens, and its backlog drains slowly.

### The fleet

The first controller nearly did: 96% of the knee at twice its load. Cuts that deepened while a backlog lasted took one gateway to 91 channels of the 215 that were its share,
since the queue is shared and fewer channels wait longer for it. Cuts for the fleet now stay at a tenth. When lost operators returned, growing in proportion to the workers' use
left 40 segments without their top 5 s later. A gateway now takes half of the free credit that it sees.

### A pause

Three gateways with 240 channels were paused for 3 s. Publishers had meanwhile sent each segment to all three, and one gateway woke to 205 channels in place of 80.

| | Channels that stayed whole | Refused; gaps | Sends of a source |
|---|---|---|---|
| They count as channels that have moved | 17% | 169; 4 | 1.48 |
| A gateway that wakes takes only its own for 1 s | 76% | 0; 0 | 1.36 |
| **And a pause's backlog steps nobody down for 5 s** | Below | | |

## Results

[That release's figures](../measurements/streaming-figures.md#past-capacity) have the last run of each sweep, with its curve. The controller changed a little between runs. These are all of them, as shares of the knee's load:

| Short of | Knee | 1.2 × | 1.5 × | 2 × | 3 × |
|---|---|---|---|---|---|
| Simulated workers | 189 | 99%; 95% | 95%; 93% | 96%; 98% | Not read; 99% |
| ffmpeg workers | 14 | 114% | 84% | 80% | 63% |
| Bandwidth | 32 | 113%; 113%; 113% | 131%; 121%; 122% | 126%; 125%; 121% | 64%; 119%; 117% |
| Gateway CPU | 1,000 | 50%; 102% | 89%; 107% | 81%; 74% | 81%; 72% |

The last sweeps of simulated workers, bandwidth and gateway CPU were given the knee of the one before, and were not whole at it: 99%, 99% and 95%.
The first sweep of gateway CPU refused a tenth more whenever it was late. Never doing so gave 103% at 1.2 times and 82% at twice, but left readers waiting 6 s. It now does so every 10 s.
The 50% came while other work was filling the machine, with the lab itself 19 ms late at p99.

```sh
tombola-lab sweep scenarios/sweep-worker-cpu.yaml
tombola-lab sweep scenarios/sweep-gateway-cpu.yaml --knee 1000
tombola-lab sweep scenarios/sweep-bandwidth.yaml --set links.gateways.up_mbit_s=500 --set links.gateways.down_mbit_s=500 --set workers.normal.count=20 --knee 32
tombola-lab sweep scenarios/sweep-worker-ffmpeg.yaml --set channels.main.video=360p30 --set channels.main.kbps=1000 --set workers.normal.slots=1 --set cpus.fleet.cores=4 --set sweep.from=12
```

`overload` at a quarter of its size kept 100%, 94% and 93% of the earlier channels whole. In the second, one gateway followed its shrinking credit down, since the others' queues
took all that it freed. Later cuts now ignore the estimate unless it is far below the demand, and one run since kept 100%. Two more, on two cores each with the lab 0.8 and 1.6 s
late at p99, kept under half, and broke P8 and P10. `operators-lost` on two such cores had 1,580 gaps. The controller does not save a machine that is that short.

On real machines, channels stayed without their top rendition for 20 s after a slow patch. Two rules were added for that, and have not been run there: a limit on the fleet rises
when nothing waits for a worker, and one on the link is dropped once a minute to see whether it still holds.
