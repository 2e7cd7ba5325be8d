# One measure of slowness, and one budget for extra work

Code: `internal/gateway/extra`, `internal/gateway/health/slowness.go`, `internal/gateway/peers/moves.go`. It replaces parts of [avoiding slow gateways](avoiding-slow-gateways.md), [passing over few](passing-over-few.md) and [full links](full-link.md).

## The problem

A gateway answered lateness by moving channels, asking second peers for copies and searching for playlists. Each had a limit of its own, or none. And one timer that fired 80 ms late moved all of a gateway's channels.

`kestrel` for 60 s on 32 cores, one run each. Four more runs had a very noisy host, and a fault in my script lost their figures.

| | p50; p99; p99.9, ms | Incomplete | Stalls | Channels moved | Second requests | Peak MB |
|---|---|---|---|---|---|---|
| `6ed46092`, before those reactions | 81; 334; 565 | 0 | 0 | 0 | 61 | 1,225 |
| `1ae5ea90` | 220; 2,820; 4,520 | 71 | 7,633 | 5,199 | 10,414 | 1,783 |

No gateway was sick. Yet on 155 noisy machines the same reactions had cut the losses sevenfold, so they had to stay.

## The measure

I logged each gateway's delays every 20 ms, in `half-kestrel` on 16 cores that were 83% busy, with avoidance off.

| Of five healthy gateways, in 40 s | Their range | The old rule fired at |
|---|---|---|
| The latest timer | 33 to 82 ms | 80 |
| The longest wait of a message | 177 to 291 ms, every few seconds at some gateway | 250 |
| The mean wait over 2 s | 3 to 28 ms | |

The old measure was the worst delay, and ignored those under 40 ms. So a busy peer stated 0, and any peak stood out against it.
The new one is the mean over time, fading in 2 s, of every delay however small. A freeze of 450 ms makes 90 ms of it, and one of 100 ms makes 5.

| Rule | Before | Now |
|---|---|---|
| Avoided at | A freeze of 80 ms or a wait of 250, and three times most peers' | A delay of 100 ms, and a mean of four times most peers' and 15 ms more |
| Back after | 14 to 37 s | 2 to 10 s |
| While avoided | The same test, so gateways near the cap of a fifth changed places | Its mean counts twice |
| Channels that move | All, within 2 s | None for one freeze under about 320 ms. Otherwise 32, and from the third delay twice as many each time |
| A full link is spared for | 30 s, doubling to 8 minutes | 3 s after it last was full or held a viewer back, and the 5 s for which a request holds |

## The budget

A segment that is listed within 500 ms earns a twentieth of a repeat. A budget starts at 64, holds that and 10 s of earnings, and gains one a second while it has less. When all is late, next to nothing is repeated.

| Draws on it | Must leave | It replaces |
|---|---|---|
| A move. It costs half as much with each doubling, so 600 channels can leave a gateway that goes on freezing | Nothing | No limit |
| A copy or a fetch at a second peer | 32, so that a sick gateway can still move its channels | Two peers a second, however many requests each held up |
| A search for a playlist while the ledger is heard | 48, since viewers can cause those | Four questions for any late read |

Hedges of jobs keep their own budget of 4%. I had a kind for them, and removed it unused. In the scheduler's model of an operator's freeze, no hedges at all would take the segments over 1 s only from 80 to 58.

## Is one hiccup worth a move?

My first version moved 32 channels for any first delay. On 155 machines with 40 channels each, 7,035 channels then moved in 170 s. Even the machines that lost only 1% of their time moved 32 or 64.
The sampled channels of that run's calm minute:

| Segments | How many | p50; p90, ms | Over 450 ms |
|---|---|---|---|
| All | 9,480 | 95; 203 | 1.6% |
| At a gateway, in the 2 s before and after it sheds channels | 265 | About 145; 520 | 17% |
| At that gateway, 2 to 20 s later | 263 | About 93; 185 | 1.1% |
| A channel's first after a move | 263 | 103; 237 | 3.0% |

So one hiccup foretells nothing, and a move has a cost. But a gateway that stutters begins with one hiccup too. A model of `stutter-gateway`, 600 seeds, where 48 segments may wait over 100 ms:

| Channels move | Late: median; 90%; 99% of seeds |
|---|---|
| At any freeze, as before | 21; 33; 42 |
| Once the gateway is avoided | 22; 35; 46 |
| Only at its second delay | 29; 41; 48 |
| **At its second, or at a first that makes a mean of about 40 ms** | 23; 36; 46 |

That run also found links full 147 times. Its logs were not kept, so the cause is a guess: a machine that stalls finds all of its paths late at once. So I left the worst of a link's four readings out, and later took that back.

**Neither change lowered those counts.** The next run on 155 machines lost 11% of its time to the hosts, and not 5%. It moved 7,779 channels and found 201 full links, with no incomplete segment.

- Its logs show that my guess was wrong. Of 321 gateways that were avoided, 4 had frozen. 228 were short of CPU, with a median mean of 33 ms, and 89 had a full link. A burst of over half a second counts as two delays.
- The links that I read had no loss, and a queue of 50 to 85 ms. I cannot tell a starved kernel from a full link in that.
- Again a gateway was no later than others from 2 s after it shed channels: 4.3% over 450 ms, against 6.0%. A moved channel's first segment was late in 10%.

Moves were 1.5% of the segments, so the budget holds, but on such machines they gain nothing. The next trial is to count a delay as new only after a second, and to ask for 200 ms of queue where nothing is lost. Both need many machines to judge.

## Figures

`kestrel` for 60 s on 32 cores, in turn, with new seeds. The new build is `1a767ad2` with late checks of small sources back on referees, so the gain is that of all changes since the release.

| | `1dcd928f` | New | Target |
|---|---|---|---|
| p50, ms | 91; 61; 58 | 52; 55; 51 | 60 |
| p99 | ∞; 324; 219 | 179; 184; 155 | |
| p99.9 | ∞; 639; 405 | **348; 327; 309** | 300 |
| Incomplete; stalls | 7,273 and 4,386; none; none | None | None |
| p99 in the 10 s after the cheats turn | 851; 296; 287 | 249; 223; 191 | |
| That over the median of the three windows before | None; 0.9; 1.6 | 1.4; 1.3; 1.4 | 1.5 |
| Channels moved | 1,010; 607; 600 | 0; 0; 0 | Under 60 |
| Second requests of the store | 5,631; 922; 577 | 0; 55; 0 | |
| A gateway's peak MB | 1,700; 1,492; 1,453 | **1,253; 1,270; 1,234** | 1,200 |
| Cores of gateways | 14.0; 12.8; 12.9 | 13.0; 12.9; 12.7 | |
| Stolen, % | 0.8; 1.8; 0.9 | 0.5; 0.7; 0.1 | |
| Audit | P2 broke; clean; clean | Clean | |

The host stole more from the release in each pair, which flatters the new build. Near its p99.9 a worker or a referee computes for 140 to 200 ms, and over a third of the results are reruns' or referees'.

An earlier three pairs ran for 50 s. The later build has other changes too, among them the early copy, a new admission and fewer polls. This one was not timed by itself there.

| | p50, ms | p99.9 | Incomplete | Stalls | Channels moved | Peak MB |
|---|---|---|---|---|---|---|
| `1dcd928f` | 147; 49; 47 | ∞; 331; 346 | 6,838; 0; 0 | 5,799; 0; 0 | 2,487; 0; 0 | 1,629; 1,266; 1,240 |
| `c8634f3b` | 54; 48; 47 | 456; 406; 304 | 0; 0; 0 | 0; 0; 0 | 32; 0; 0 | 1,448; 1,258; 1,247 |

The host stole 1.8% in the first run of `1dcd928f`, and at most 0.4% in those of `c8634f3b`. So on a host that is quiet and quick, the old rules did not fire either, and the first column is no proof of a gain.

Sick gateways, in single runs on 4 or 8 cores, with under 0.3% stolen, no incomplete segment, no stall and a clean audit.

| ms | Any first delay moves | Only a second does | Target |
|---|---|---|---|
| `stutter-gateway`, p99 | 64 | **182**; 78. The seed of the 182 gave 68 with the chosen rule, alone on its cores | 100 |
| `stutter-narrow`, p99 | 189 | 329 | 600 |
| `stutter-rtmp`, p99 | | 126 | 150 |
| `stutter-freeze`, p99.9 | 823 | | 1,000 |

With the final rules, seed 72 gave a p99 of 65 ms in `stutter-gateway`, and a p99.9 of 795 in `stutter-freeze`.
**`stutter-narrow` missed with that seed: a p99 of 1,100 ms, 3 segments short of a rendition, and 3 stalls.** Its link was found full after 3.5 s, and the gateway was avoided only 9 s after that.
I suspect the reading that is left out, since the 189 above was without that and the 329 with it. A link that is full now and then needs 800 ms with no break. It had shown no gain either, so every reading counts again. [The patch](one-budget.worst-reading.patch) is kept. Another seed had given 204 ms with it, so the cause is not proven.

**`stutter-gateway` also missed once with the final rules:** 206 ms with seed 63. It is not traced. The first suspect is that a brief first freeze now moves nothing, and a gateway is forgiven sooner.

## Options that lost

| Option | Why not |
|---|---|
| The budget alone, with the old measure | It must hold all channels of a small gateway. A large one then has 200 to spend on each false alarm, and its viewers and copies leave for nothing. Not built |
| A move draws on the budget of the gateway that gets it | That is where the work falls. But nine healthy peers would pay for all 600 channels of one false alarm. Not built |
| A freeze counts half its square, which is what a message loses on average | A gateway that freezes for 200 ms each second came to 20 ms, which healthy ones reach. A freeze also leaves a backlog, so it counts its square |
| Leave out each path's own worst reading | A path with one copy in 400 ms would be no witness at all |

## The median

With every reaction off, the median stayed above that of `6ed46092`. A machine that is 85% busy turns a few percent of CPU into a much longer wait. `perf` over all processes of a quarter of `kestrel`, in samples of 2 ms over 14 s:

| | `6ed46092` | `a7f78a85` |
|---|---|---|
| Gateways | 19,873 | 21,799 |
| The lab's workers and audience | 19,040 | 19,153 |

| Of the gateways' 1,926 more | Samples |
|---|---|
| Allocating and collecting | 330 |
| Interrupts, mostly of other programs' disk writes | 190 |
| The store's second look at every segment, four times a second | 125 |
| The second copy | 130 |
| Authorizing a push, half of it two regular expressions | 115 |
| Health's verdicts | 100 |
| Sorting channels for admission | 90 |
| Viewers' access | 85 |

No item is 1% of the machine, and most are features. I wrote [two of the small cures](one-budget.small-steps.patch), and dropped them: together they could save about 0.3% of the machine, which no run can show.
A collection takes 200 ms of a gateway's CPU in one burst, and the waits follow those bursts. Collecting less often needs memory that the target does not leave.
