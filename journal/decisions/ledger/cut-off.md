# The ledger's cut-off

A leader that is short of CPU refuses the last channels in [their one order](../overload/one-order-of-channels.md). This follows [a full ledger's recovery](recovery-from-overload.md), whose last advice was to refuse new segments.

## The problem

An outside test left the ledger of 240 channels a third less CPU than it needed. It refused nobody, and made a gap of nearly every segment of every channel.

## Where commands wait

The plan was to time the leader's queue of commands. There is hardly one: each round empties it. A starved process waits for its turn at every hop: socket, round, disk, follower, applier.
Three nodes on one core, with 12 gateways and 240 channels, in ms:

| The core's share | In the socket | For the round | For the commit | A viewer's median wait |
|---|---|---|---|---|
| 1 | 0 | 0 | 1 | 38 |
| 0.25 | 20 | 10 | 70 | 170 |
| 0.20 | 35 | 20 | 170 | 400 |
| 0.20, a worse moment | 70 | 50 | 400 | 1,000 |
| 0.17 | 200 | 40 | 700 | Over 2,000, and then gaps |

So the signal is the time from a round's first command to its answers. That includes distance and disks, which fewer channels would not shorten. Two things take them out: the shortest wait of the last minute is subtracted, and a wait counts only while the node, or a follower that it needs, has no CPU to spare.
Gateways' echoes would show the time in the socket too. But then a full link at the gateways would look like a full ledger.

**A real ledger is elastic, and the model is not.** The real one takes larger batches as it gets less CPU, so its wait rises smoothly, and jumps by a factor of three from one half second to the next. The model's batches save nothing, so it has no wait until it is full, like a ledger whose cost is all in channels. A rule has to hold in both.

## The rule, in the model

`TestALedgerThatIsShortOfCPUKeepsItsOlderChannelsWhole` has 200 channels that need 85% of the ledger's CPU, and then more than it has for 30 s. A channel is kept if a viewer got each of its segments within 2 s, from 5 s in. The figures are over the channels that would use all of the CPU, for two to five seeds.

| Rule | Need 1.1 times the CPU | 1.275, which is a third less | 1.5 | 2 |
|---|---|---|---|---|
| No cut-off | 0.70 to 0.87 | 0 | 0 | 0 |
| [Cut by a share that grows with the wait; rise a fifth a second](cut-off.by-wait-alone.patch) | 0.66 to 0.70 | 0.49 to 0.50 | 0.05 to 0.08 | 0 |
| Cut to four fifths of what was listed; rise a tenth a second | 0.83 to 0.85 | 0.74 to 0.83 | 0.31 to 0.62 | 0 |
| The same with nine tenths | 0.91 to 0.93 | 0.87 to 0.89 | 0.02 to 0.06 | 0 |
| With rises undone, and a fifth of slack for a long wait | 0.92 to 0.94 | 0.83 to 0.90 | 0.32 to 0.62 | 0 |
| **The same, by each half second's shortest wait and not its median** | 0.89 to 0.93 | 0.81 to 0.90 | 0.11 to 0.47 | 0 |
| Nine tenths, counted from 10 s in | 0.89 to 0.94 | 0.86 to 0.90 | 0.32 to 0.48 | 0 to 0.04 |
| With rises undone, counted from 10 s in | 0.90 to 0.93 | 0.84 to 0.87 | 0.74 to 0.80 | 0.02 to 0.61 |

With the chosen rule, all channels were whole again within 5 s. No refused channel was in the older half while over half fitted, and a listed segment took 3.0 commands, as in calm.

- **The wait alone fails** because a cut takes 2 s to show: the segments that have begun still need their decisions. It cut to half of what fits, rose to all 200, and did so again every 12 s. What the node lists while a queue stands is its capacity, however often one asks.
- **A rise takes as long to show.** Undoing the last few at the first sign of a queue took the case of 1.5 from 0.20–0.34 to 0.58–0.78, counted from 10 s in.
- **A sudden shortage of over a third is not met from 5 s in.** It takes 1.5 s to be sure of and 2 s to act, and by then the queue is 1.5 s long. Lower thresholds (350 and 200 ms) gave 0.73 at 1.5, but a real ledger that is whole crosses those all the time.
- **Rising by a fixed share is too slow after a deep cut, or too fast near the limit.** So it is a tenth a second, and the channels double at each step once the CPU is under 70% busy, or commands have hardly waited for 4.5 s.

## On real processes

Three ledger nodes share one core, of which a loop takes an exact share. The host's speed differed by more than the shortages do: one core kept 480 channels whole on 0.16, and another lost all of them on 0.21 in the same minute. **So there is no good measure of what fits.**

| Rule | Gateways; channels | Share of the core | Kept from 5 s in | The same share without a cut-off | Whole again after |
|---|---|---|---|---|---|
| Median wait | 3; 480 | 0.24 to 0.16 | 120 | 400 were whole, once past the first 8 s | 6 s |
| Median wait | 3; 480 | 0.21 to 0.14 | 121 | 280 were, once past the first 16 s | 6 s, but for 17 segments |
| Shortest wait | 3; 480 | 0.24 to 0.16 | All: it kept up, and cut nothing | | |
| Shortest wait | 3; 600 | 0.30 to 0.20 | The same | | |
| Shortest wait | 3; 480 | 0.21 to 0.14 | 0: it had collapsed at 0.21 | | Over 10 s |
| Shortest wait | 12; 240 | 0.18 to 0.12 | 0: it had collapsed at 0.18 | | Over 10 s |

All of their audits were clean.

**The model chose the median, and was wrong.** With 400 channels whole, the real leader's median wait ran from 180 to 900 ms, and its shortest from 50 to 440, but for one of 750. By the median it cut to a third of what fitted, and each long wait undid its rises. The shortest wait costs the model little, since its waits are all alike.

**Most of a small ledger's cost is not in its channels.** With 12 gateways and 40 channels on 0.14 of a core, it still had waits of 1.5 s. Of 127 ms of CPU a second, about 30 went to gateways' and workers' calls, 25 to links, 15 to Go's monitor thread, 10 to the disk and 5 to applying. Below about 0.12 of a core it is late with 20 channels, and no cut-off helps.

## Channels that are refused

A refused segment takes no position, so it needs no gap and no command. My first model sent a gap report for each, which costs over half as much as a listing. It kept 0.2 of what fits.

Such a channel is off air after 12 s, and the group no longer ranks it. The leader remembers it, or its first rise would clear the cut-off and let all back in at once. They come back by the hash of their names.

Its viewers still cost. With 220 of 240 channels refused, commands fell by eleven twelfths, but read index requests rose from 250 to 467 a second, and the ledger's CPU fell only from 0.4 to 0.3 of a core.

The leader refuses a lease past the cut-off itself, for gateways that have yet to hear. Any answer proves to a gateway that its copies are current, so that refusal goes out with the round's read index requests, and not at once.

## After a stall

The backlog after an outage looks like a shortage: a long wait, and for 4 s almost no listings. A first version cut to 20 channels then, and failed `TestABusyLedgerIsWholeSoonAfterAnOutage`.

| After a stall of 2.5 s | Seeds that lose a segment over 10 s later |
|---|---|
| Cut as usual | 4 of 6 |
| Cut, and lift all of it once the queue has drained | 7 of 8 |
| No cut for 10 or 15 s | 12 of 12 |
| No cut for 10 s, and then only if under 0.8 of the channels are listed | 1 of 56 |
| **The same with 0.67** | 0 of 144 runs, of 12 seeds |

At 85% the model's queue stands for 20 s, so any cut that goes by the wait comes in the end. Those channels are late, and not lost.
Real processes disagreed in the one pair that I ran: after a pause of 4 s, a ledger that cut at once was whole in 8 s, and one that did not in 11 s. **So a nearly full ledger may be late for longer than it need be.** And a shortage that begins with a stall is cut only after 10 s.

## Not built

- **Decisions and bans first.** A round takes all that waits, in one entry for each group, and the money group has its own applier. There is no queue to reorder: the waiting is in the kernel and Go's scheduler. The cut-off is what bounds it in time.
- **Giving up the segments that a cut channel has begun.** That would make a cut show at once, but their workers have been paid.
- **[No `Open` for a segment that ends a little early](cut-off.no-early-open.patch).** Dating each lease 100 ms sooner makes no gap late, and took commands from 3 to 2 a segment. Real runs showed no gain in a shortage, since an `Open` shares its round. And a ledger that is slow sends them all again, so the saving is gone just when it is needed. With its CPU sized to be 85% busy without them, the model lost segments 18 s after an outage in 5 of 8 seeds.


## The last runs

The outside test of a starved ledger, at 0.11 of a core on the final code, passed three times by refusing: 767, 1,018 and 976 segments, with 0, 0 and 21% whole, and 7.1, 6.8 and 0.3% stolen. Twice it could not tell, since segments were late from 10 s before the shortage. That is not traced. Its control passed.

In one of those two, the leader cut in the instant that it was deposed, and **the new leader never cut in 22 s of collapse.** `noteEntry` counted a decision that ends as a gap as listed, so a ledger that made only gaps seemed to keep up in the 30 s after a stall. [The next entry](polls-back-off.md) mends that, and has more real runs.
