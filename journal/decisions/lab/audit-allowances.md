# The audit's allowances

Code: `internal/lab/audit`, with the list in `allowances.go`. What each excuses today is in [audit.md](../../../docs/internals/audit.md#allowances).

## The problem

A clean audit meant less than it seemed to. Its allowances were wider than their causes, and most did not show in its output.

- Any cancel within 2 s made a result unearned and a check void. The gateway sends the cancel, so it could excuse itself.
- Any two deaths of gateways excused a 404, and any partition anywhere excused a late ban, without limit.
- The time of a referee's finding was taken from its reply. A referee that was cut from the ledger did not reply, so the 10 s never began.
- Only three rules counted what they excused. A run of `gateway-dies` reported 0 excused cases and had forgiven about 150 failed fetches.

To see how much that hid, four broken builds were run, and each record was given to both audits. The old one found nothing in any.

| Broken build | Scenario | Old audit | New audit |
|---|---|---|---|
| Lists the first result and cancels its check | `cheats` | 0 of 1,334 cases of P3 | 518 of 668 checked jobs |
| Cancels and voids a check that came in time | `slow-top` | 0 of 480 cases of P8 | 66 of 544 results |
| Runs each segment twice | `slow-top` | No rule | 73 of 950 results, and 378 more excused as checks |
| Drops its outputs, so that the next gateway buys them | `base` | No rule | 806 of 1,319 results |

Thirty-two small records in `narrow_test.go` were likewise given to the old audit, which passed them all. Each breaks a rule now.

## Every allowance there was

| Promise | It forgave | Counted | Now |
|---|---|---|---|
| P2 | 500 ms of transit; a position that the group may not have known; a listing behind an earlier position | No | The same, counted |
| P2 | A late gap near a ledger fault, or during any partition | Yes | A partition only if it parted ledger nodes |
| P3 | A wrong output that met no check | No | The same, counted |
| P3 | A differing result with a cancel within 2 s, or any fault of either end | No | Only if it may have been lost, or have followed the listing. A check may not be cancelled at all |
| P3 | A differing result from before a failed push; any check at another gateway | No | Gone; only a gateway that had the segment first |
| P4, P5 | All totals, once a receipt may have been missed | No | Only a total that is too high |
| P4 | A payment for a ticket that no worker read | No | A violation of P10, unless the gateway had a fault |
| P5 | A repeat that was refused after `receipt_rounds` | No | The same, counted |
| P7 | A late ban or task during any partition, for ever | Yes | Only while the verdict had no path. A task in transit has 5 s |
| P7 | A referee's pause or cut; its death within 4 s; a ledger outage | Partly | A cut only if from gateways too; 500 ms; an outage does not excuse a gateway that heard the verdict |
| P7 | A task read at any time after its worker's pause | Yes | Within 1 s of waking |
| P8 | A result with a cancel within 2 s | No | Only if its rendition was listed by its arrival, and 20 had not come on time |
| P8 | A result near any fault of the worker, the gateway or the link | No | Only if the link then ended |
| P8 | A recent draw; a dead gateway and an absent worker | No | The same, counted |
| P9 | An entry that may have left the playlist; a later success; a fault of the gateway asked | No | The same, counted |
| P9 | A 404 after any two deaths; any other failure during any partition | Yes | The lister must have died, and the two within 2 s of copying time. A cut must touch the gateway asked |
| P9 | A ledger fault or a slow machine, twice for an entry | Yes | The same, under two names |

## Decisions

**The record has only the worker's end.** A log from the gateway would settle every race, but the audit would then believe the
thing that it judges. The worker's end gained three events instead: an acknowledgement, the end of a link, and a referee's
finding, taken from its engine. A link is ordered, so a result on a link that lasts has arrived, whatever was cut meanwhile.

**Late or not?** A result is surely on time if it arrived before the segment's last output was made. Allowing 100 ms for the
trip would settle more cases, but a gateway that is short of CPU reads later than that, so it is 500 ms. With the lab's usual
service times that settles few crossings. Two other facts do most of the work. A rendition that was never listed cannot be
copied, so its results are always earned. And the one in 20 can be followed from the worker's end, as a lower bound: a result
with no cancel adds one, and any with a cancel takes 20 or all that there is.

**A check or a hedge?** They look alike to a worker, on purpose. But no hedge can start before its job is overdue. Two runs that
both began within 100 ms of the push, and within half the quickest honest run, are a run and its check. That judges every checked
job, right or wrong: 3,522 cases in a run that had 21 wrong outputs.

**Bought again, or checked late?** One more run after a result may be a check that waited for room, so it is excused and counted.
In runs without ledger faults that was 2 of 44,740 results and 1 of 45,848, and 86 of 42,414 once workers had simulated cores and declined more. The build that buys everything twice has 40%, so a
bound catches what the rule alone cannot.

**A count is bounded by a target**, not by the audit, because the right bound depends on the scenario's faults.

## What it found

| Scenario | Before the fixes | After |
|---|---|---|
| `referees-cut` | 108 of 330 cases of P7, and 92 of 144 segments incomplete | None, and none |
| `one-way` | 11 of P8 | None |
| `narrow` | 5 of P8, and 304 of 465 results excused as late | None; 1 to 36 late |
| `leader-cut` | 6 renditions bought again | None |
| `peers-cut` | 5 segments begun with nowhere to keep a copy | None |
| `gateway-cut` | None: a publisher already left such a gateway in time | None |

The old audit passed the records of `referees-cut` and `one-way`. Three things came up in the fixed build.

- A gateway that had lost its peers went on buying for 3 s, since it waited as long as for an election. It now stops in under 1 s.
- A ticket now stands until its cancel is answered, up to 10 s. The tests' books are drawn 2 s after their last use, so `slow` paid for
  318 of 322 tasks that had no result. That is `void_short_book`. It is [gone now](../payments/late-voids.md).
- In `narrow`, links that are aborted take 28 to 96 of about 500 honest results with them. The rule allows that, and it is unpaid work.

## Wrong guesses

- **A link that ends explains a lost result.** That was wider than the old rule, which needed a fault. An old test showed it,
  as another did for a cancel that came 3 s after its result. Both limits are back.
- **A cut is over when it is healed.** A task sent during a cut of 5 s was read 1.9 s after it, and looked like work on a
  decided position. TCP doubles its wait, so a cut now holds messages for as long again.
- **A failed push explains a second gateway's purchase.** A broken gateway can fail its own pushes. The failure now needs a cause.
- **The gateway that a publisher leaves has a failed push.** With 700 channels on one core that raised 201 false alarms: the publisher
  races a second gateway after 800 ms, and the first can still win. A push that took that long now counts, failed or not.
- **Two early runs are always a check.** A worker that is wrongly taken for stalled can lose a task at once. The other run must
  still have been going when the listed result was sent.

## Tasks that start at the header

A task now begins up to a segment before its last byte. Each rule's reference point moved with it, and no further.

| Rule | Counted from | Now counts from |
|---|---|---|
| Two early runs are a run and its check | The push of the whole segment | The header |
| A late task may have left before its worker's ban | The same | The header |
| A task with no result is known to have none in 11 s | The task | Its trailer, which is at most 3.5 s later |
| A gap whose sender vanished is due in 6 s | The first task | The nominal end |

A worker now records the hash and the duration in each trailer. That splits a position's tasks by source, so the result of a
source that a gateway closed is no check of the whole one, and no earlier purchase of it. Four rules are new: a listing follows the
broadcaster's trailer, a source is closed when its sender fails, it is closed only then, and the ticket in force has the price of what was sent.
A replaced ticket is judged as one with no result. There is one new allowance, `closed_after_fault`.

Three rules had gone blind without failing, which only broken builds and small records showed.

- **A push of 800 ms excused a second gateway.** Every push now lasts 2 s. The length was never the cause: a publisher leaves for
  silence. It now reports each silence, and the audit wants one of 375 ms. A slow answer excuses nothing.
- **A purchase was a second one only after the first result.** Two gateways can now stream one segment side by side for 2 s. Across gateways, any overlap counts.
- **A result is surely in after 500 ms.** The build that buys everything twice was caught by its low renditions, which were in a second
  before the top one. All now end together, and all 457 second purchases passed as checks. But a gateway cancels the rest of a job
  once two operators agree, so a copy that it let finish is judged by when it finished.

The broken build with a deadline of 9 s also passed, since jobs of 7.5 s now end 5.5 s after the last byte. That scenario's jobs take 9.5 s.

The price rule found a fault in its first run: 20 of 990 tickets kept their nominal price, in a rich account. Its books had been closed
near their draw, and the next was bought only when a segment began, so the trailer found none. The same reasoning
showed that books closed 12 s before their draw were 3.5 s short for a worker that withholds to the end.

A dry account still kept 3 nominal tickets in 347,405, since it had no book for cheaper ones. A gateway now voids the rest of such a ticket,
and the audit judges that rest as a replaced ticket.

With 2,500 channels on two cores, 16 of 22,699 results looked like a segment run again after a failed push. They were late checks of closed
sources, which no push can bring, so they count as `bought_as_check`. Nothing else was broken in that run.

Books of 4 s excused every void in `slow`, so a build that never voids passed. That scenario's books now last 30 s, and such a build breaks 60 of 60 cases.

In `narrow`, a few runs had a ticket standing at a draw 2 s after its worker's link stopped being full. One connection seems to have been
backing off still; there was no packet capture. With short books only, an answer on such a link now gets the 4 s that a gateway waits for it.
Books of real length need no such excuse, and show what the short ones hide: 43 to 50% of honest results go unpaid there, and 30 to 34% before streaming.

`gateway-cut` had bounded second purchases at 5% of results. A gateway now has a segment of every channel in flight, where it had a fifth of them.
Its six channels each lost one, with checks: 48 results, or 8%. The bound is now those 48.

A build that cancels and voids a timely check was caught only with whole segments. When streamed, all renditions end within the 500 ms of transit, so any result may have been late.
But if a run and its check are the only two makers of a listed output, the listing needed both. With that, the streamed run breaks 71 of 612 cases, and 6 are excused.

## A second look at what streaming changed

Each test and allowance that changed with streaming was compared with what it replaced, apart from the work that changed it.
Where reading left a doubt, a fault was planted to see whether the test still failed.

| Change | As strict? | Evidence, and what was done |
|---|---|---|
| `void_short_book`, from books of 22 s to 29 s | No | No scenario in `e2e/promises` bounded it, and 13 of 15 had books of 4 s. Draws now wait for voids, and the allowance is gone |
| 4 s more for an answer on a full link | No | Its cause was never shown, and no scenario needed it. It went with `void_short_book` |
| Books of 30 s in `narrow` | Stricter on voids, but it no longer tried a draw against a full link | Its books are short again. No void was missed in 120 runs |
| `closed_after_fault` | It replaced nothing | It has the causes of `bought_elsewhere`, so a gateway's own silence can excuse it. Only a bound catches that: 0 in all of `e2e/promises` but `strangers`, and now in `smoke` |
| A sender 500 ms behind passed as one a second behind | No: it showed in no count | It is now counted, as `closed_in_transit` |
| The build that voids a check in time, moved to whole segments | No | Streamed, the audit found 2 of 598 cases and excused 119. It now knows when a listing needed both results, and the build streams again |
| Three pairs or triples of planted faults, merged into one build each | Yes | Each fault was run alone. None broke a rule that its build names for another |
| `gateway-cut`: second purchases from 5% to 48 cases | Looser, and P10 allows it | 48 is one segment in flight for each of six channels, with checks. Eight runs had 46 to 48, so there is no slack |
| `slow`: jobs of 9.5 s, for 6 s and not 10 | Yes | Jobs still end 7.5 s after the last byte. The late deadline breaks 27 of 38 listings |
| `sample-leak`: two groups of guessers, and no plain workers | Stricter | Each group has the bound that the one had. The leaky build has 0.020 against 0.031 |
| Greedy clients | No | They pushed only by version 1, which publishers no longer use. They now also send streams that stall, and the gateway's peak stays at 166 MB of 320 |
| A poisoned stream: an engine that aborts, in place of a real input | Yes | The input no longer aborts ffmpeg. A unit test still kills a real one, and requires that the source is not blamed |
| A full peer | Stricter | It has three ways of sending, and requires that nothing is bought in two of them |
| A worker that owes an answer gets no more | No | It passed with the rule removed. It now requires that of every segment |
| The cost of a ladder, tried only without caps on frame rates | No | A capped rung must now cost the same at 30 and 60 frames a second |
| `real-video-small`, once a small source became one job | No: no real ladder met the audit | One of its channels is now 720p |
| A convict's signed results stand, and the ledger refuses them | Yes | The tests require both sides: signed results stand, and the rest are void |
| Tasks with no result are paid when a referee finds their source damaged | It follows a new rule | Such tickets are not judged, and are in no count. `e2e` requires that they are paid |
| RTMP's case of a wrong length, removed when that became damage | No: nothing in the package tried it | A new test requires the frame, marked as damaged, and the next one |
| Damaged sources, which now play | Stricter | All twelve must be listed, one that cannot be decoded must be a gap, and a streamed run must equal a whole one |
| Prices by CPU | Looser | Four exact prices became their sum, within 3 of 499, and a ratio to CPU within 1% |
| Colour, cacheable refusals, signed webhooks | Stricter | Each keeps its old cases, with the new answers, and adds more |
| Stand-in engines, the tap, planted panics | Yes | Only their interfaces changed. The tap also sees replaced tickets |

The Go tests in `e2e` that predate streaming still push whole segments, and their stand-in engines answer only at the end. So they try what they
did before. Streams under those faults are left to `e2e/promises`, `random-faults` and `streaming_linux_test.go`.

## What it cannot see

It does not know a channel's playlist group, so a cut from any ledger node explains a move to another gateway. It does not know
the second holder, so any gateway may have been it. A position that two broadcasts shared is not judged for purchases.

## Allowances that nothing used

Fourteen of 39 had excused no case in 467 recorded runs. That alone does not make one needless: most of those runs had no cheat, cut or second death.
So each was asked whether today's product can still give it a case.

| Allowance | Can it? | |
|---|---|---|
| `fetch_without_leader` | No run with a ledger blackout had one. A failure there is followed by a success, or the entry has gone | Removed |
| `win_worker_away` | Only for a worker that stays away past the record's end, and every fault is undone by then | Removed |
| `receipt_expired`, `receipts_unseen` | Only with receipts that last seconds, or in a record older than any that can be read | Removed. The lab refuses such a rule |
| `listing_hidden` | Only behind a gap that is itself late | Narrowed to a time with no leader, and [later removed](../ingest/what-the-deadline-still-excuses.md#the-audit) |
| The five of P7, `check_late`, `fetch_cut`, `fetch_holders_away`, `fetch_holders_died` | Yes: no design can deliver a verdict with no path, or bytes with no holder | Kept |

The five that were last widened stay. The reports do not say which branch of an allowance a case took, so nothing shows them to be needless.

Two more were narrowed once a position no longer moved from a gateway that is alive. A gateway's lack of CPU had excused a second purchase elsewhere, and work begun too late.
In some twenty runs of `starved`, `flood` and `squeezed` since then, with the lab up to 3.6 s late, neither had a case. It still excuses a closed source, which had 4 to 16 in three of them.
