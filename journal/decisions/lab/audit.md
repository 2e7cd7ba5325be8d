# The audit

Code: `internal/lab/audit`. What it checks today is in [promises.md](../../../docs/reference/promises.md).

## The problem

The system's tests were written with the system, and share its idea of what a promise means. The audit was written
from the promises, the manual and the record's format alone; its author read the implementation only after it ran.
It has to be exact both ways. One false alarm in two million jobs fails a run, and an allowance that is too wide hides a fault.

## Decisions

**Evidence, not timeouts.** Where the record holds a fact that settles a race, the rule uses that.

| Question | Rejected | Chosen |
|---|---|---|
| Was it listed late? | When the observer first saw it: that blames the playlist for a slow reader | When any worker first sent those bytes, or a read that still showed the position undecided |
| Was a ticket earned? | The reply came before the cancel: the two can cross | The output was listed and nobody else made it, whatever failed; or no fault and no cancel for 2 s |
| Did an output fail a check? | Any other run differed: it may have been late, or another gateway's | The same gateway disputed it, or had a different result that it never cancelled |
| Is a void hidden? | The voids in an inspection: the draw drops them | Those, and that earned plus void never exceeds the prize |

**Sorting through files.** The record has a file for each process, and the rules need it by channel and by book.
Reading it once for each share of the channels would take time with the square of the run's length; that was not built.
It goes into bins of 16 MiB instead, eight of which are checked at a time. On four cores of a busy machine:

| Record | Tickets | Wall | CPU | Peak memory |
|---|---|---|---|---|
| 317 MB, part of `kestrel` | 0.55 million | 4.6 s | 13 s | 261 MB |
| 1.3 GB | 3.8 million | 39 s | 58 s | 330 MB |
| 5.0 GB | 15 million | 107 s | 229 s | 412 MB |

The last two are one `overload` record linked 4 and 16 times, with the bins in `/dev/shm`. No real run of that length was audited here.

**Draws as operations.** In `e2e/linearizable` a draw changes balances without any client's call. Rather than let the model
guess, a watcher brackets each draw between two reads, and it joins every account's history as an operation. The model
stays deterministic. With 70 faults on each of three and five nodes, all 141,000 calls on each were linearizable.

## What it found in the system

| Promise | Finding | How | Outcome |
|---|---|---|---|
| P2 | A gateway believed a request's age when the publisher had no reading of its clock, which is so at every failover. The age stands still in a socket, so segments were listed over 13 s after ingest. | 17 cases in `kestrel-failover` at 400 channels on a starved machine. Then 141 with all gateways paused, and 668 and 212 in random faults, where a gateway restarted during a ledger outage and listened before it served. | Fixed: a publisher asks for a reading first, and a segment without one is refused. The scenario `strangers` went from 59 cases to 0. |
| P8 | An earned win is lost when its worker's disk and its gateway's process are both lost before it is redeemed. | Foreseen while writing the rule. Seen once in each of three runs of random faults, of 265 to 311 earned wins. | Fixed: gateways lodge tickets with the ledger. See [below](#a-second-reader). |

Runs that broke no promise, on a machine with other work:

| Scenario | Size | Before or after the fix |
|---|---|---|
| `random-faults` | Seeds 2 and 3; 150 s; 40 and 90 channels | Before |
| The same with only gateways and workers failing | 200 s; 70 channels | Before |
| `cheats`, `empty-pockets`, `overload` | 500 channels or fewer | Before |
| `random-faults`, with more cheats, and all ledger nodes killed or paused about twice a minute | Seeds 5, 6 and 8; 200 s; 70 channels | After |
| `kestrel-failover` | 400 channels | After |

The three harsh runs had 19 excused cases between them: 13 of P9, 4 of P7, 1 of P2 and 1 of P8.

## Where the audit was wrong

| Alarm | Cause | First repair, since [narrowed](#a-second-reader) |
|---|---|---|
| P9, 39 times | At a load average of 150, healthy gateways took over the viewer's 2 s for everything. | A timeout was excused while playlists were slow too. Judging that by the channel's own reads left 4 alarms, and then 1; it now takes any channel's. A 404 is never excused so. |
| P3, once | A gateway had a right output, lost the ledger, and dropped it. The publisher pushed again, and the second run went unchecked to a cheat. | A differing result counted as a check only if no push to that gateway failed. |

One wrong guess: after the P2 fix, random faults still showed 638 cases, which looked like a second bug. The lab builds its
wrong-clock binary from the scenario's checkout, and that did not have the fix yet.

## A partition that the record did not hold

A run on 15 machines broke "an earned ticket is not void" 47 times in 137,793. Its faults were made from outside the lab:
three hosts were parted from the rest from 12.7 to 22.7 s, each step taking up to a second, and all ledger hosts lost
power three times. Only one of the three hosts had a gateway and workers. All 47 were traced in the record:

- Each was on a link between that host and another: 24 links, to eight hosts.
- Each result was sent between 12.809 and 14.067 s. That is after the last task, and the last result whose ticket stood,
  that passed between its two hosts before the cut. The cut reached the eight at different times, within about 0.1 s.
- The gateway gave 45 of the jobs to another worker by 14 s. The other two had second copies already.
- For 45 the cancel came only at 27.1 to 30.0 s, and for two never. The audit took that silence for delivery.

So none shows a worker paid short. The record cannot prove that a result did not arrive, since it has only the worker's end.

`merge --cut` now declares a partition. It counts only for a worker and a gateway on different sides, and never for an
output that was listed and that nobody else made. Marking every node of those hosts as `cut-off` needed no new rule, but
would also have excused links within one side. The power losses needed no allowance.

| Declared | Earned tickets checked | Broken |
|---|---|---|
| Nothing | 137,793 | 47 |
| The cut | 137,702 | 0 |
| The right time, and a wrong host for that one | 137,203 | 43 |
| The right hosts, from 40 to 50 s | 137,610 | 47 |

## New seeds, and what the allowances let pass

`random-faults` for 120 s at commit 9fa1dd4, on a machine with other work. No rule was broken, and no case was counted as
excused. But two allowances apply without being counted, so their cases were listed and read as well.

| Seed | Faults | Segments | Incomplete | Failed fetches | Right results with void tickets |
|---|---|---|---|---|---|
| 730117 | 44 | 2,177 | 63, around the 3.3 s in which all ledger nodes were down | 708 | 1 |
| 730118 | 50 | 2,184 | 0 | 633 | 10 |
| 730119 | 47 | 2,154 | 0 | 1,078 | 1 |

- **P9.** Every failed fetch went to a gateway that had a fault then or within 4 s, and none was a 404. A later request
  succeeded for 2,173. The other 246 were not judged: the next read no longer listed the entry, or in one case there was none.
- **P8.** Of the 12 results of honest workers, seven were sent over a link that was cut, four on waking from a pause of over
  3 s, and one crossed its cancel by 0.3 ms.

Two of the runs had no gap, so they did not try "a gap is never filled". The count of cases for "all reads and answers agree
on an entry" differs between audits of one record (391,023 to 392,171 in five); the verdict did not.

## A second reader

Someone who had written neither the system nor the audit went through every allowance, from the promises and the record alone.

**Were the two first rules wrong?** Yes, both. A request that times out while the whole machine is slow has cost time, not bytes.
And a result that a gateway threw away with a failed push was never compared with the next push's, so that one failed no check.

**Were the repairs as strict as the promises?** No, and nor were several older allowances. Twenty small records that break a promise
passed the audit of 71b815b. Each is now a test, with the one change that makes it innocent.

| Promise | What passed | Now |
|---|---|---|
| P9 | Any failure but a 404, such as a prompt 503, if one playlist anywhere was slow or unanswered | Only a timeout, beside a playlist that was served slowly |
| P9 | Any such failure within 4 s of any ledger fault. In `random-faults` those are at most 8 s long and 6 s apart, so that is most of the time | Viewers ask again. The third failure of one entry, with playlists served in between, has no such excuse |
| P9 | A loss for good, if two gateways had any fault, even a pause | Two must have died |
| P3 | Any ignored check, if any push of that segment to that gateway failed, or the gateway had a fault before the first read, or a cancel ever came | The push must have failed between the two runs, and the cancel come within 2 s |
| P2 | A gap 6.5 s after the position opened, however late that was; any late gap near a ledger fault; an output made at 6.5 s | From ingest; for 1 s of answered reads; 6 s |
| P7 | 10 s to convict plus 10 s to stop; a cheat never banned, if a ledger node or the referee had any fault within 10 s | 10 s in all, which stop only with the rounds |
| P6, P8 | A refused winner that was banned at any later time; an unpaid win, if both nodes failed at any later time | The ban must come first; no excuse |

The widest was the second. A build with no second copy ran `gateway-dies`, with one ledger node paused for 50 ms every 3 s.
The old audit excused all 43 failures and passed it. The new one reports 13 of them.

**One new rule was too tight.** In seed 810003 all ledger nodes were down for 5 s, and the gateway that had opened two positions
was paused. The group answered reads for over 1.2 s before it made their gaps. That is the 2 s for which a restarted leader
[waits for the gateway](../ledger/playlists.md), and nothing was listed late. It is now a stated limit, allowed in that case alone.

**The lost win.** `double-loss` kills a gateway as every worker loses its disk. At 71b815b it lost 4 of 28, 4 of 21 and 5 of 30
earned wins, all of which the old audit excused. With lodging, and smaller books, it lost 0 of 59, 60 and 57. The ledger now pays
unasked, so the audit also checks that it pays no void ticket and no convict.

**Several hosts.** A sampled record now keeps every redemption and paid book, so P5 and the totals of P4 and P6 cover the whole run.
`hosts-faults` needs no sample: 70 s on eight network namespaces of one machine made 6.6 MB, and tried all 26 rules. It had two
kills of all ledger nodes and a partition. With those declared nothing was broken; without, 11 tickets looked void though earned.

**Runs under the new rules.** Four new seeds of `random-faults` (810004, 6, 8 and 10) and four of `random-faults-harsh` (810003, 5, 7
and 9), 120 s each as the code changed, broke nothing but the rule above. Small `cheats` and `kestrel-failover` runs on two starved cores,
with a median wait of 1 to 3 s, raised no false alarm; both audits excused the same number of failed fetches, 60 and 207.

**Two gateways.** With one of two killed for 24 s, nothing was listed, as P9 demands. But the jobs were run and paid again and again,
for a `pay_ratio` of 7.2. A gateway now refuses before it pays.

**Left as it is.** A result whose cancel follows within 2 s is not counted as earned, though the one crossing seen on loopback took
0.3 ms: the record has only the worker's end. Such a ticket is checked only if its output was listed and nobody else made it.

## A last check, by a third reader

Commit fa10cc1, new seeds, each run made once, on virtual machines with AMD EPYC cores. No rule was broken.
`hosts-faults` had eight hosts. All ledger hosts lost power three times, once with a disk emptied too; one lost power alone;
and two hosts were parted from the rest for 10 s. Only those spans were declared. The other runs had one machine of 8 cores.

| Run | Seeds, after 1799121 | Segments | Incomplete | Excused |
|---|---|---|---|---|
| `hosts-faults` | 735 | 15,093 | 553 | 5 of P9 |
| `random-faults`, 120 s | 736, 737, 738 | 2,155, 2,174, 2,207 | 16, 6, 3 | 0 |
| `random-faults-harsh` | 746, 747, 748 | 2,173, 2,180, 2,177 | 356, 70, 148 | 0, 4, 5 of P7 |
| `double-loss`, `smoke` | 767, 768 | 96, 1,500 | 0, 0 | 0 |
| `empty-pockets` | 765 | 38,500 | 10,358, of which 10,139 refused | 0 |
| `empty-pockets-small` | 766 | 115,500 | 89,148 | 4 of P2, 90 of P9 |
| `cheats`, 45 s, held to 4 and to 6 cores | 756, 757 | 45,031, 44,991 | 42,909, 34,532 | 21, 12 of P9 |

- **Starved gateways.** The two `cheats` runs voided none of 45,468 and 114,049 earned tickets. The product of 30001e9, before
  [the fix](../payments/unread-results.md), voided 856 of 34,406 on the same four cores and seed, and lost 9 wins. Idle workers now gain more there:
  14,565, where no group gained over 2,195 before. Both runs missed the two targets for net gain, and neither waited for the last draws.
- **`empty-pockets-small` does not fit 8 cores.** It missed `issued_share` (0.885) and `resume_ms` (infinite), so this run does not show
  that small accounts resume. `empty-pockets` met its targets, with 0.9988 and 47 ms.
- **The nine excuses of P7** are tasks read 10.8 to 12.6 s after a ban. Each segment was sent before the ban, and its gateway was cut off
  within 0.4 s of that.
- **P2's allowance after a restart is wider than its cause.** Two small records got 2.5 s instead of 1 s: one whose gateway had paused for only
  50 ms, 6 s earlier, and one whose dead ledger node never restarted. It cannot excuse a late listing or a filled gap. The first
  seven records above pass without it. It now needs a node that did restart, and a gateway that had died or was away after that.
- **The deliberate fault "any node answers a read"** goes in at the same place as before its anchor moved, and is still caught.

## What the manual says and nothing checks

From comparing `docs/` with the tests' names and searching their text, so a test may cover one of these in passing.

| Page | Claim without a test or a rule |
|---|---|
| `deployment` | The systemd units and the Caddy recipe work. A publisher gets its `102 Processing` through that proxy. |
| `deployment` | The archives of `make dist` run, on ARM and macOS too. |
| `monitoring` | The example alerts parse and fire; only their metrics' names are checked. Logs can be JSON. |
| `broadcasters` | OBS and Livepeer's own clients work. An upload's `DELETE` is ignored. |
| `webhooks` | The queue holds 10,000 events, and counts those that it drops. |
| `cli` | A second signal ends a draining node at once. |
| `architecture` | Links take no TLS older than 1.3. |
| `viewers` | A real CDN works with these headers. A plain `go build` plays with libraries from their CDN; only the pins are checked. |
| All | The measured costs and times. They come from benchmarks and lab targets, which `make test` does not enforce. |

## What the rules take as fact

A cut counts only for the links that it crossed, and a narrow link only while it was over 80% busy. A lossy link adds three of TCP's timeouts to a message.

| Question | Answer |
|---|---|
| When did a result arrive? | Within 500 ms of being sent, or of the end of a stall that its worker recorded on that link. A pause at either end, or a full link, holds it until 1 s after that ends. A cut holds it for twice the cut's length and 1 s. |
| Was it earned? | Yes, unless it may have been lost with its link, or crossed a cancel and arrived after its rendition was listed. No listing comes before all of its outputs were made. A late result is earned too if 20 that were never cancelled came before it on that connection. |
| Is a task with no result owed anything? | Only if a referee said that its source does not decode. |
| Was a second run a check? | Yes, if both runs began too early for a hedge: within 100 ms of the header, and within half the quickest honest run. The listed output then needs two makers, or a referee. If they are its only two, both results were earned. |
| Whose source was a task for? | The broadcaster's, if its trailer names those bytes. Otherwise the gateway closed it. Results and purchases are compared only within one source. |
| When is a position with no trailer due? | 6 s after its nominal end. If the sender vanished, that end is at most one segment after the first task. |
| Was a source closed for cause? | Yes, if its sender stopped, signed other bytes, or was silent for 3 s. |
| What is a ticket's price? | The worker's rate on the ledger, for the channel's picture and the frames, pre-roll and duration in the trailer. Any more of a ticket must be void. A closed source may name no more than had been captured and sent by then. |
| How long may a drawn book wait for voids? | 19 s and four rounds after its draw, or after its gateway was last out of the ledger's reach. Never longer than `book_rounds`. |
| When was a cheat caught? | When a referee's two runs agreed against it, whether or not the referee could tell anyone. |
| Was a rendition bought again? | Yes, if two gateways bought it, even at the same time. Also if a gateway started a run after right results from two operators and let it finish, or ran every rendition again after a failed push. |
| May an account bear a prize? | Yes, if the ticket's job was listed and its gateway can have listed it. Also if its sender stopped, signed other bytes, sent what does not decode, or was 0.5 s late. |
| When was real video ingested? | When a worker first had its trailer, and at most 1 s after its last frame unless its gateway was slow, or any had had a fault or a cut. |
| Which real output is right? | For a sample, the one that the lab makes again. For the rest, the first that an honest worker gave. |
| Could the gateway have listed its work? | Not if the segment was over 6 s old or already decided. Nor if the gateway had lost every ledger node, or every other gateway, until the segment was due. |
