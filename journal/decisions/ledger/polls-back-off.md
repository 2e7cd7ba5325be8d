# Calls that can wait back off, and a slow ledger is trimmed early

This follows [the cut-off](cut-off.md), which kept 0.85 of what fits in its model, and 0 to 21% of the channels on real processes. **The target is still missed there.**

## Where a real ledger differs from the model

Three nodes shared one core, of which a loop took an exact share. The leader logged each step of its cut-off, and `perf` watched all three.

**Most of its work is on timers, and refusing channels removes none of that.** With 12 gateways and 60 channels, all whole on 0.135 of a core:

| | Share of the CPU |
|---|---|
| Go's monitor thread, scheduler and collector | 21% |
| Gateways' and referees' calls, a third of them lists of disputes | 12% |
| Links to gateways and between nodes | 16% |
| The lab's reading of metrics, each second | 8% |
| Workers' polls | 7% with 40 workers. It was 20% with 166, and 6% more for handshakes |
| The disk and the archive | 8% |
| Applying commands | 5% |

Each follower took four fifths of what the leader did.

**A caller on a timer slows down only once its wait is as long as its gap.** So when that work no longer fits, waits grow until they reach the 2 s of a worker's poll, and stay there. A collapsed ledger with 20 to 60 channels did about as many commands and calls a second as a whole one with 60, with six times the wait for a commit.
At that wait gateways lose their leases, give their leader up every few seconds, and hold reads. One run cut 1,000 channels to 36, and showed no viewer anything for 25 s.

**It keeps up until all is lost.** Its batches grow, so its shortest wait stays under the threshold while its median passes 800 ms. One run was late from 4 s into the shortage, and first cut at 6.5 s.

## What changed

| | Change |
|---|---|
| Back-off | Workers' polls, lists of disputes, viewers' counts and the history wait one usual gap for each 25 ms by which two answers in a row were slower than the quickest, up to four. A follower that misses its own timer sends heartbeats every 500 ms. This is "decisions first": Go has no priorities, but each of these callers has one call open |
| Trim | A median wait of over 450 ms, well above the shortest, refuses 15% of the channels, at most every 4.5 s. No channel comes back while the median is over 300 ms |
| Rise | A node whose CPU is full and whose median is under 150 ms lets 12% more in at each step, and not 5% |
| Gaps | A decision that ends as a gap no longer counts as listed. A ledger that made only gaps had seemed to keep up |
| Lucky entries | The shortest wait counts as at least half of the median. A new leader listed next to nothing for 20 s and was only trimmed, because one quick entry every few steps ended its queue |
| Heartbeats | The cut-off has a goroutine of its own. Its locks had held up the loop that sends heartbeats for 2 to 7 s, and gateways take 2.5 s for an outage |

`TestPollsLeaveAServerThatLosesItsCPUQuickEnoughForUrgentCalls` is the model of the first: its median wait is 1,060 ms with fixed gaps. `TestANodeThatKeepsUpByLargerBatchesIsTrimmedBeforeItCollapses` plays the steps of two real runs.

`TestACollapseIsCutThoughSomeEntriesAreQuick`, `TestHeartbeatsDoNotWaitForTheCutOff` and `TestADecisionThatEndsAsAGapIsNotCountedAsListed` have the last three.

## Results

A third less CPU for 22 s, on 32 quiet cores, with eight such networks at once. Each cell has three runs: the channels that were whole in a mean 2 s from 5 s in, and in brackets those that were whole throughout. That build lacked the last two changes, and trimmed every 2 s, whatever the spread of its waits.

| Gateways; channels | Share of the core | Before | After |
|---|---|---|---|
| 12; 240 | 0.2 to 0.135 | 112, 238, 226 (2, 230, 154) | 231, 221, 240 (208, 205, 240) |
| 12; 240 | 0.165 to 0.11 | 52, 35, 0 (0, 0, 0) | 42, 154, 227 (0, 109, 189) |
| 12; 240 | 0.135 to 0.09 | 0, 0, 0 | 0, 8, 20 |
| 4; 400 | 0.18 to 0.12 | 75, 128, 389 (0, 0, 325) | 248, 87, 374 (8, 0, 338) |
| 4; 400 | 0.15 to 0.10 | 1, 0, 101 | 7, 71, 157 (0, 0, 31) |
| 4; 400 | 0.125 to 0.083, and less | 0, 0, 1 | 0, 0, 0 |
| 12; 240 | 0.17, paused for 4 s | Whole 11, 11 and 12 s later | 13, 13 and 10 s |

All audits were clean. Runs differ by more than the builds do, so only the sum says much, and no change was judged by itself. Under about 0.09 of a core, these three nodes are late with no channels to speak of.

`many-gateways`, with all of the changes, in turn on 32 cores. Its ledger had no CPU to spare on that machine, and **it was whole in no run**. All audits were clean.

| Of 45,000 segments | Before | After |
|---|---|---|
| Gaps | 18,554; 4,466; 26,275 | 51; 3,539; 7,815 |
| Refused | 8,497; 14,697; 950 | 4,199; 21,686; 19,219 |
| Incomplete in all | 27,427; 20,021; 27,669 | 4,592; 26,093; 27,286 |

The model whose batches save nothing pays a little. With a third less CPU it keeps 0.79 to 0.89 of what fits, against 0.84 to 0.91, and with a tenth less it is unchanged.

## What failed

| Attempt | Result |
|---|---|
| A trim every 2 s | A trim takes 4 s to show, so there were always two. The model kept 0.80 in place of 0.92 |
| A rise of 25% a step, and doubling after waits of under 100 ms | Refused senders take 2 s to return, so it overshot and was late again, in two runs of three. Doubling now needs waits of under 25 ms |
| Under a cut-off, excuse no stall | A pause of the leader then cuts to 20 channels |
| [Raw socket calls](polls-back-off.raw-calls.patch), so that a thread which loses its core in one keeps its place in Go's scheduler | No gain in two pairs of runs, and the monitor thread still took 11% |
| Judging on a shared machine | The same build kept none or most. Another program's writes to the disk alone made a full node cut to 20 |

## What is left

- A ledger that goes from a whole core to 0.12 of one at once usually changes its leader in the first second, and then keeps no channel whole.
- Gateways list the disputes of any follower that is 375 ms late. With 100 of them, that is probably over 100 calls a second.
- A collapse that begins with a stall of 2.5 s is cut only 10 s later.
- After a pause, gateways send their oldest segments first, and a ledger with a wait of 1 s makes gaps of all of them for up to 10 s.
- Gap reports of refused channels hold up the reads of those that are kept, since a group has one mark.
- A cut leaves a collapsed ledger about 20 channels. They take over 10 s to come back if its CPU stays full.

## The price

While a ledger is slow, a worker hears of a new gateway or a draw up to 8 s late and not 2, and viewers' counts are up to 12 s old. A worker or gateway that is itself starved backs off too.
A ledger whose channels are whole, but often over 1 s late, may refuse a sixth of them.
