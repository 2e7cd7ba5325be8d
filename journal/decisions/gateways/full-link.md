# A gateway whose own link is full

Replaced in part by [one-budget](one-budget.md).

## The problem

In `stutter-narrow` one of eight gateways suddenly has 27 Mbit/s each way, half of what it needs. Segments waited for seconds, and some became gaps though their outputs were ready.

The lab's link is a queue of 50 ms that drops what does not fit, like a switch's port. So nothing waits long in it. What hurts is loss: about an eighth of all packets, whatever they carry.
TCP sent each again after 200 ms, and doubled that with each further loss. The gateway's ledger connection fell silent for over 2 s.
The gateway then made it worse. It took its workers for stalled, and sent their sources again. It took its peers for silent, and sent each copy to the next one too. After 1.2 s it took them for lost, and copied 77 older segments again.

## Knowing that the link is full

| Signal | Why not, or why |
|---|---|
| How many segments wait, as [before](slowed-gateway.md) | It comes seconds late, and tenants and workers can drive it |
| The time of a ping, or of the ledger's echo | A busy CPU at either end looks the same |
| Workers' lines | They have the most packets. But [colluders could turn hedging off](../scheduling/full-links.md), and homes with full uplinks look the same |
| The machine's count of packets sent again | It includes other programs, and one bad peer. Admission still uses it, since it is all that a lone gateway has |
| **`TCP_INFO` of each connection with a ledger node or a gateway** | Chosen. It needs no new message, does not depend on anybody's CPU, and only trusted nodes are witnesses |

Ten times a second, `ownlink` sums each node's connections over the last 400 ms. A path is congested at 2% loss or 70 ms of queue. `health.JudgeLink` calls the link full if most paths are, at least three, and most of those to gateways.
So it covers a shallow queue that drops, and a deep one that holds. In the one run that was traced, it never fired at the seven healthy gateways.

My first version was wrong three times:

- **The end of a cut** looked like loss on every path, since all that was dropped is sent again at once. Every gateway then asked to be spared. A peer whose connection has timed out for 500 ms is now no witness until it has been back for as long.
  Admission made the same mistake from slow copies, and trimmed 19 segments after cuts of 1 s. It now gets this signal too.
- I then took "has resent, and has not been heard since" for a cut. One loss on an idle connection looks like that. The kernel's count of timeouts in a row does not.
- **With three gateways, the ledger's nodes were most of the witnesses**, so 3% loss on their side stopped every gateway's hedges. That showed in 2 runs of 2.

## What the gateway does

| Step | What |
|---|---|
| Resend | Every connection between nodes sends a lost packet again after 50 ms, and not 200 (`TCP_RTO_MIN_US`, Linux 6.15) |
| Calm | While the link is full, only stuck attempts are hedged, a worker may be silent for 1 s, and none is blamed for lateness. No copy is hedged, and no peer is taken for lost for 5 s |
| Spare | Other gateways leave their copies elsewhere, and fetch from the other holder |
| Pace | Viewers' media gets an allowance, which is cut while the link is full and rises while it is not |
| Shed | If the link is still full after 800 ms, with that allowance at its least, the gateway [is avoided](avoiding-slow-gateways.md). So a flood of viewers is paced first, and moves no channel if that clears the link |

Each was timed by itself on `stutter-narrow` with five gateways, 75 channels and 750 segments, on three cores. Seeds 2, 3 and 4 ran in turn. "None" has no move at all, so it is worse than the release.

| Only | p99, ms | Late | Incomplete | Stalls | Stolen, % |
|---|---|---|---|---|---|
| None | ∞; 3,530; 4,860 | 111; 51; 67 | 29; 2; 0 | 12; 0; 2 | 1; 0; 6 |
| Resend | ∞; ∞; 3,010 | 139; 54; 36 | 54; 9; 0 | 17; 3; 3 | 2; 1; 1 |
| Calm | ∞; ∞; ∞ | 125; 141; 94 | 23; 30; 18 | 18; 9; 3 | 0; 1; 1 |
| Spare | ∞; ∞; ∞ | 108; 79; 109 | 28; 12; 27 | 15; 4; 6 | 0; 1; 1 |
| Pace | ∞; 3,010; ∞ | 119; 40; 150 | 20; 0; 71 | 21; 3; 3 | 0; 0; 1 |
| Shed, which also spares | 4,950; ∞; ∞ | 46; 52; 57 | 3; 9; 14 | 9; 2; 4 | 1; 1; 1 |
| **All** | **497; 424; 291** | **9; 7; 1** | **0; 0; 0** | **0; 0; 0** | 8; 0; 7 |

**No step helps by itself, and some seem to harm.** The collapse feeds itself in several ways, and any that is left refills the link. I did not leave each out in turn, so one of the five may be needless.
One early pair did that for Resend on media's connections: without it p99 was 2,470 ms with 3 gaps, and with it 368 ms with none. So protecting only the ledger's connections, as I had planned, was not enough.

## At full size

Eight cores, of which five were shared with compilers. Under 1% was stolen, and every audit was clean. "Before" ran an hour earlier, and not in turn. "After" also has the moves of readers.

| `stutter-narrow`, seeds 2; 3; 4 | p99, ms | p99.9 | Incomplete | Stalls |
|---|---|---|---|---|
| Before | 959; 907; 4,020 | 3,020; 2,770; ∞ | 0; 0; 17 | 1; 5; 7 |
| After | 157; 289; 177 | 463; 698; 762 | 0; 0; 0 | 0; 0; 0 |
| After the last corrections, seeds 5; 6; 7 | 140; 243; 120 | 685; 1,880; 756 | 0; 0; 0 | 0; 0; 0 |

One pair each, on three cores beside another run, with the first version:

| | Before | After |
|---|---|---|
| `narrow-gateways`: incomplete; gaps; `pay_ratio` | 52; 2; 1.11 | 20; 0; 1.06 |
| `backlog-on-full-links`: incomplete; gaps | 52; 2 | 21; 0 |
| `home-uplinks`: p99; p99.9 | 648; 1,210 | 544; 1,130 |

With the last version, on three cores:

| | Before | After |
|---|---|---|
| Five gateways, CUBIC, packets of 1,500 bytes and a queue of 400 ms: p99; incomplete; stalls | ∞; 12; 4 | 1,190; 0; 0 |
| `lossy-lines` for 40 s, seeds 2 to 5: p99 | 1,660; 3,280; 2,750; 2,910 | 2,260; 1,700; 2,110; 2,450 |
| The same: incomplete | 0; 0; 0; 0 | 0; 0; 0; 1 |

## On a real machine

Where the queue is the machine's own, the ledger's connections now pass media in it (`SO_PRIORITY`). The lab cannot show that.
With the kernel's `tbf` at 50 Mbit/s, `pfifo_fast` and 30 bulk flows, a small round trip took 30 ms at the median and 315 at worst. With the option it took 0.1 and 0.7.

## Wrong guesses

- I thought that `TCP_THIN_LINEAR_TIMEOUTS` kept the waits from doubling. Under BBR it did nothing: 207, 413 and 825 ms with it or without. The kernel leaves out connections that are still in their first slow start.
- I set `TCP_RTO_MAX_MS` on every link. A closed socket then gives up on its last bytes after 2 s, which a test caught. It stays on workers' links alone.
- I first let the viewers' allowance rise by a fifth each second. After a hiccup, a large gateway would have refused its cache for half a minute. It now doubles every 300 ms, up to half of what filled the link.
- I kept what viewers owed as a time. One segment of 1.5 MB that passed at the least allowance then shut all others out for 23 s, though the link had room again. The lab's small segments hid that.
- The gateway's own copies are not paced, since a listing waits for each. It was the needless ones that filled the link.

## What remains

- **A link that suddenly cannot carry the gateway's own channels still loses the segments that it has.** At 12 Mbit/s, where they need about 20, one run had 16 of 750 incomplete, with 13 gaps.
  The gateway is avoided after about a second, but keeps the positions that it holds, and a full link still earns it grace at the ledger. The next step is to let go of the youngest segments that are still arriving once `Delay` is set.
  Their senders would take them elsewhere, and the fund would pay for the work done. That needs a cap, since a flood of senders can also fill a link.
- A line that loses 2% at random, however idle, is taken for full. A frozen worker then costs 1 s, and not 200 ms. A provider's policer looks the same, and is a full link.
- When most gateways are full, viewers are not paced. They have nowhere better to go, and admission would fill the room that they left with channels.
- A sender's own connection still waits 200 ms for a lost packet.
- A lone gateway has no witness.
