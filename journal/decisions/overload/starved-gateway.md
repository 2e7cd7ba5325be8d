# Should a gateway that loses its CPU refuse at once?

[A later design](one-cut-off.md) does cut at once.

Not by this design. It made fewer gaps, but lost more segments in all. [The patch](starved-gateway.patch) has its code and tests.

## The problem

With 1,400 channels on two gateways and six cores, cut to three cores for 16 s, 6 to 11% of that time's segments became gaps. A gap is paid for in CPU and tickets, and a refusal lets its sender go elsewhere.
A trace of each of admission's readings showed what kept admitting.

| Cause | What it did |
|---|---|
| A harmful delay is borne for 3 s, since it may be a backlog that passes | The first cut came after 4.5 s, when the mean wait was 2 to 4 s |
| A small cut of newcomers, or a noisy fall in the delay, put the next cut off | One gateway made its first real cut after 9.5 s |
| A gateway that had not yet cut took every channel that moved to it | One went from 700 channels to 792 as it starved |
| A limit was dropped once the demand that had been cut was carried calmly | After two cuts, that let every refused channel back in while the shortage went on. Seen only in the simulation |

## The design

A gateway that clears a backlog uses **more** CPU than usual. One that is late, reads its messages late, and gets under 0.85 of what it used while calm, is **starved**. No patience is needed to tell them apart.

- A starved gateway takes no channel from another.
- It projects its backlog 2.5 s ahead, when a cut would take effect. If that means a mean wait of 3 s, it cuts at once, to nine tenths of what its CPU now pays for. Only a higher priority enters meanwhile.
- The old cuts, by the delay, then rest for 8 s. They are still needed when the ledger or a worker is the one that starves.
- A limit is not dropped while the gateway could have under 0.7 of its former CPU.

## Results

One machine, whose other cores were overloaded, with the builds mostly in turn. The squeeze has 11,200 segments.
Those that **ended in its first 2 s** had begun before it, so no admission can refuse them.

| Build | Gaps that ended in the first 2 s | Later gaps | Gaps, refusals and trims | Pay ratio |
|---|---|---|---|---|
| Before | 268; 152; 120; 317 | 970; 482; 851; 901 | 5,698; 6,022; 6,296; 7,612 | 1.09 to 1.12 |
| A cut in proportion to the CPU | 0; 36; 1 | 0; 32; 170 | 4,582; 6,721; 6,594 | 1.05 to 1.06 |
| And the wait allows for the slower CPU, so it cuts sooner | 19; 0; 56 | 59; 0; 50 | 6,736; 5,351; 6,025 | 1.05 to 1.06 |
| And the old cuts rest | 138; 0; 74 | 245; 33; 18 | 6,084; 6,331; 5,895 | 1.05 to 1.07 |
| And a tenth is left for the backlog, and the limit is kept | 0; 78; 0 | 0; 32; 28 | 6,108; 6,853; 5,436 | 1.05 to 1.06 |
| **And a pause is not taken for starvation** | 49; 34 | 130; 111 | 6,281; 6,025 | 1.06 |

The first step has nearly all of the gain, and the runs are too noisy to rank the others. Here about as many segments are lost as before. They are now refused, and not bought.
Half of the CPU carries only two fifths of the channels, since refused senders and their viewers share the machine.

**On a quiet host the cut cost more than it saved.** That was `squeezed`, from eight cores to three for 16 s, with the last row's build.

| | Gaps | Refused |
|---|---|---|
| Before | 197; 531 | 3,838; 2,639 |
| After | 146; 0 | **5,145; 5,222** |

So 46% more segments were lost in all. A busy process does more for each waking, so a cut in proportion to its CPU is probably too deep. A shallower one was not tried.

In the unit tests' model of a gateway that has CPU for 1,000 channels, each cell has the worst mean wait, and the segments that were refused.

| Channels, and the CPU that is left | Before | After |
|---|---|---|
| 800, a half for 30 s | 3.1 s, 5,051 | 1.8 s, 4,887 |
| 900, a half | 3.9 s, 6,019 | 1.8 s, 6,511 |
| 800, a third | 7.1 s, 7,074 | 2.7 s, 7,499 |
| 900, a fifth | 21 s, 11,045 | **6.9 s**, 11,064 |
| 800, a half for only 2 s | 1.2 s, 0 | 1.2 s, 0 |
| For 3 s; for 4 s | 1.8 s, 0; 2.4 s, 0 | 1.7 s, **510**; 1.8 s, **660** |

So the price is that a squeeze of 3 to 5 s now costs refusals, where it cost only late segments.

## CPU that is taken in bursts

1,000 channels on three gateways and six cores. A real-time process took 20% of each core, and 70% for every second 7 s. There are 20,000 segments, and two and a half bursts.

| Build | Gaps | Gaps, refusals and trims |
|---|---|---|
| Before | 209; 1,081 | 4,990; 3,612 |
| The last row above | 340 | 5,123 |
| And late readings of a gateway that is already late are no pause. One had never cut | 381; 6 | 7,836; 6,693 |
| **And a new loss of CPU keeps the memory of what was carried.** Channels had stayed out between bursts | 124; 18 | 7,417; 4,349 |

So gaps fall here too, but **probably more segments are lost in all**: the means are 5,900 against 4,300, from two noisy runs each. Players stalled more often, too.
The old controller was so slow that it carried most channels through a burst, several seconds late.

## Wrong guesses

| Draft | What happened |
|---|---|
| Send twice as many away, to clear the backlog, and let half come back after 3 s | They came back into the backlog. Cut to a third of the cores, it made 854 gaps, against 589 before, and 242 with the plain cut. One run each |
| Cut to exactly what the CPU pays for | In the model the backlog never shrank, so the old cuts took two fifths more |
| Find the wait from the channels on air | It doubles at a cut, which then called for another, down to the floor of 120 |

A valve that refuses single segments by the backlog was not built. [An earlier one](admission.md) made every channel lose some.

## The way back

In all 18 runs of the first table, no channel was refused from 6 s after the squeeze. From 4 to 6 s, none was in ten runs, up to 48 of 1,400 were in seven, and 215 in one.
That machine was about 80% busy in calm. [The slower case](back-after-a-shortage.md) was not run again.

## The choice

It was on main for half an hour, and was taken out. To a viewer, a refused segment is as lost as a gap. In three kinds of shortage it lost as many segments, 37% more and 46% more, and it made refusals of squeezes that had cost nothing.
Its best case was not measured: one starved gateway among healthy ones, where a refused channel only moves. [Another rule](../gateways/slowed-gateway.md) covers that. A next try should cut early only when another gateway has room.

## A second attempt

To cut early only when another gateway has room adds little: [a slow gateway already moves its publishers](../gateways/slowed-gateway.md) after 300 ms.
So I tried [a rule for deep shortages alone](starved-gateway.swamped.patch). Once the delay is 2.5 s and grows faster than the clock, the gateway keeps only 120 channels. Up to half come back once the backlog has shrunk. Less cannot do: at a fifth of the CPU, what is under way then adds about 3 s more.

In the model it passes the marked test. Each cell has the worst mean wait, and the segments that were refused.

| Channels, and the CPU that is left | Before | After |
|---|---|---|
| 900, a half for 30 s | 3.9 s, 6,585 | The same |
| 800, a third | 7.0 s, 7,198 | 3.5 s, 7,656 |
| 900, a fifth | 21 s, 10,981 | **4.9 s**, 11,285 |
| 900, a tenth | 56 s, 12,312 | 12 s, 12,524 |
| 800, a third for only 3 s | 4.2 s, 0 | 3.5 s, **1,051** |

**On real processes it failed.** Two gateways and all else were cut from five cores to one for 14 s. Each cell is one run.

| Channels | Gaps: before | After | Refused: before | After |
|---|---|---|---|---|
| 1,000 | 2,839 | 3,118 | 7,063 | 5,203 |
| 760 | 2,481 | 3,168 | 3,297 | 2,860 |

With either build, nearly every admitted segment of the first 6 s was a gap. The ledger and the workers starve too, which the model leaves out, and I did not check that the rule fired. The first run with it also broke P10 once, by work that began 7.6 s after its segment's ingest.
It would have taken the mark off the test and mended nothing, so it is not in the product.

## Open

Segments of the first seconds of a shortage still become gaps. `TestAGatewayThatLosesMostOfItsCPUMakesNoGaps` is marked. Giving up the segments of channels that have just been sent away might save the others'.
A virtual machine that books stolen time as the process's own shows no fall in its use, and has only the old cuts.
In one run before and one after, a fetch timed out after 2 s, which the audit counts against P9.
